package org.reachline.markings;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;
import org.reachline.task.NoVerdictException;

/**
 * A {@link MarkingDiagram} that is ready for questions. A formula is passed down the levels, each of which fills in its
 * places, so a question costs only the levels from the first that it reads to the one that settles it. One that
 * would take too much memory throws {@link NoVerdictException}. Not thread-safe.
 */
public final class MarkingSet {
    private static final int ROOT = DiagramLevel.FIRST_NODE;

    /** A formula that ties many far levels together has too many rests. */
    private static final long MOST_BYTES_PER_QUESTION = 64 << 20;

    private static final int BYTES_PER_REST = 1 << 10;
    private static final int BYTES_PER_COUNT = 32;

    private final DiagramLevel[] levels;
    private final int placeCount;
    private final LongConsumer memory;

    /** For each place, the first and the last level that give it tokens. */
    private final Map<Integer, Integer> firstLevels = new HashMap<>();

    private final Map<Integer, Integer> lastLevels = new HashMap<>();

    /**
     * {@code places} gives, for each place of the diagram's configuration, its index in questions and answers.
     * {@code memory} is that of {@link DiagramLevel#read}, and also hears of what each question takes.
     */
    public MarkingSet(MarkingDiagram diagram, int[] places, LongConsumer memory) {
        this.memory = memory;
        placeCount = places.length;
        levels = DiagramLevel.read(diagram, places, memory);
        for (int level = 0; level < levels.length; level++) {
            for (int place : levels[level].places()) {
                firstLevels.putIfAbsent(place, level);
                lastLevels.put(place, level);
            }
        }
    }

    /** Returns a marking in which a formula holds. */
    public Optional<int[]> find(Formula formula) {
        try (Question question = new Question()) {
            return find(formula, question);
        }
    }

    private Optional<int[]> find(Formula formula, Question question) {
        Formula open = PartialFormulas.fill(formula, Map.of(), _ -> false);
        int first = open.places().mapToInt(firstLevels::get).min().orElse(0);
        Rest whole = question.at(first, open);
        int[] edges = new int[levels.length];
        for (int node = ROOT; node < levels[first].nodes(); node++) {
            if (whole.find(node, edges)) {
                for (int level = first - 1, child = node; level >= 0; level--) {
                    edges[level] = levels[level].edgeTo(child);
                    child = levels[level].nodeOf(edges[level]);
                }
                return Optional.of(markingOf(edges));
            }
        }
        return Optional.empty();
    }

    /** Returns the number of states in whose markings a formula holds. */
    public BigInteger count(Formula formula) {
        try (Question question = new Question()) {
            return levels[0].nodes() > ROOT
                    ? question.at(0, PartialFormulas.fill(formula, Map.of(), _ -> false))
                            .count(ROOT)
                    : BigInteger.ZERO;
        }
    }

    private int[] markingOf(int[] edges) {
        long[] tokens = new long[placeCount];
        for (int index = 0; index < levels.length; index++) {
            DiagramLevel level = levels[index];
            for (int local = 0; local < level.places().length; local++) {
                tokens[level.places()[local]] += level.tokens(level.values()[edges[index]], local);
            }
        }
        return Arrays.stream(tokens).mapToInt(Math::toIntExact).toArray();
    }

    /** The rests of one formula, each once for each level. */
    private final class Question implements AutoCloseable {
        private final Map<Key, Rest> rests = new HashMap<>();

        private long bytes;

        private record Key(int level, Formula formula) {}

        void charge(long moreBytes) {
            memory.accept(moreBytes);
            bytes += moreBytes;
            if (bytes > MOST_BYTES_PER_QUESTION) {
                throw new NoVerdictException(
                        NoVerdictException.Reason.OVER_BUDGET, "a formula is too intricate for the kept graph");
            }
        }

        @Override
        public void close() {
            memory.accept(-bytes);
        }

        Rest at(int level, Formula formula) {
            return rests.computeIfAbsent(new Key(level, formula), _ -> new Rest(this, level, formula));
        }
    }

    /** What is left of a formula once the levels above one are filled in. */
    private final class Rest {
        private final Question question;
        private final int index;
        private final Formula formula;
        private final boolean never;
        private final BitSet searched = new BitSet();
        private final Map<List<Long>, Rest> byTokens = new HashMap<>();
        private int[] localsRead = {};
        private @Nullable Rest[] byValue = {};
        private @Nullable BigInteger[] counts = {};

        Rest(Question question, int index, Formula formula) {
            this.question = question;
            this.index = index;
            this.formula = formula;
            never = formula.equals(PartialFormulas.NEVER);
        }

        /** Sets the edges from this level down, if it returns true. */
        boolean find(int node, int[] edges) {
            if (never || index == levels.length || searched.get(node)) {
                return !never && index == levels.length;
            }
            searched.set(node);
            DiagramLevel level = levels[index];
            for (int edge = level.starts()[node]; edge < level.starts()[node + 1]; edge++) {
                if (after(level.values()[edge]).find(level.children()[edge], edges)) {
                    edges[index] = edge;
                    return true;
                }
            }
            return false;
        }

        BigInteger count(int node) {
            if (never || index == levels.length) {
                return never ? BigInteger.ZERO : BigInteger.ONE;
            }
            DiagramLevel level = levels[index];
            if (counts.length == 0) {
                question.charge((long) BYTES_PER_COUNT * level.nodes());
                counts = new BigInteger[level.nodes()];
            }
            BigInteger sum = counts[node];
            if (sum == null) {
                sum = BigInteger.ZERO;
                for (int edge = level.starts()[node]; edge < level.starts()[node + 1]; edge++) {
                    BigInteger below = after(level.values()[edge]).count(level.children()[edge]);
                    long weight = level.weights()[edge];
                    sum = sum.add(weight == 1 ? below : below.multiply(BigInteger.valueOf(weight)));
                }
                counts[node] = sum;
            }
            return sum;
        }

        private Rest after(int value) {
            Rest known = value < byValue.length ? byValue[value] : null;
            return known != null ? known : learn(value);
        }

        private Rest learn(int value) {
            DiagramLevel level = levels[index];
            if (byValue.length == 0) {
                question.charge(BYTES_PER_REST + (long) Integer.BYTES * level.valueCount() + level.nodes() / Byte.SIZE);
                byValue = new Rest[level.valueCount()];
                BitSet read = new BitSet();
                formula.places().forEach(read::set);
                localsRead = IntStream.range(0, level.places().length)
                        .filter(local -> read.get(level.places()[local]))
                        .toArray();
            }
            List<Long> tokens = new ArrayList<>();
            for (int local : localsRead) {
                tokens.add(level.tokens(value, local));
            }
            Rest next = byTokens.computeIfAbsent(tokens, this::fill);
            byValue[value] = next;
            return next;
        }

        private Rest fill(List<Long> tokens) {
            Map<Integer, Long> given = new HashMap<>();
            for (int read = 0; read < localsRead.length; read++) {
                given.put(levels[index].places()[localsRead[read]], tokens.get(read));
            }
            return question.at(
                    index + 1,
                    PartialFormulas.fill(formula, given, place -> lastLevels.getOrDefault(place, 0) > index));
        }
    }
}
