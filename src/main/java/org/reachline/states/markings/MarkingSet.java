package org.reachline.states.markings;

import com.google.common.primitives.Ints;
import java.math.BigInteger;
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
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;

/**
 * A {@link MarkingDiagram} that is ready for questions. A formula is passed down the levels, each of which fills in its
 * places, so a question costs only the levels from the first that it reads to the one that settles it. One that
 * would take too much memory or work throws {@link NoVerdictException}. Not thread-safe.
 */
public final class MarkingSet {
    private static final int ROOT = DiagramLevel.FIRST_NODE;

    /** A formula that ties many far levels together has too many rests. */
    private static final long MOST_BYTES_PER_QUESTION = 64 << 20;

    /** In places of formulas that are filled in and forgotten. It takes about a second. */
    private static final long LEAST_WORK = 2_000_000;

    private static final long WORK_PER_EDGE = 32;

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
        try (Question question = new Question(1)) {
            return find(formula, question);
        }
    }

    private Optional<int[]> find(Formula formula, Question question) {
        PartialFormulas.Filled open = PartialFormulas.fill(formula, Map.of(), _ -> false);
        int first = open.formula().places().mapToInt(firstLevels::get).min().orElse(0);
        Rest whole = question.at(first, open, 0);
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
        try (Question question = new Question(Byte.SIZE * BYTES_PER_COUNT)) {
            return levels[0].nodes() > ROOT
                    ? question.at(0, PartialFormulas.fill(formula, Map.of(), _ -> false), 0)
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

    /**
     * The rests of one formula, each once for each level while they have room. A sum of places with many values has more, few of which
     * are met twice. Those are worked out whenever they are met, for about as long as some passes over the diagram take.
     */
    private final class Question implements AutoCloseable {
        private final Map<Key, Rest> rests = new HashMap<>();
        private final Map<Reading, AlikeValues> alikeValues = new HashMap<>();
        private final int bitsPerNode;

        private long bytes;
        private long workLeft = LEAST_WORK
                + WORK_PER_EDGE
                        * Arrays.stream(levels)
                                .mapToLong(level -> level.values().length)
                                .sum();

        private record Key(int level, Formula formula) {}

        private record Reading(int level, List<Integer> locals) {}

        /** {@code bitsPerNode} is what a rest remembers of each node of its level. */
        Question(int bitsPerNode) {
            this.bitsPerNode = bitsPerNode;
        }

        void charge(long moreBytes) {
            memory.accept(moreBytes);
            bytes += moreBytes;
        }

        /** Pays for filling in a formula, where that will not be remembered. */
        void spend(Formula formula) {
            workLeft -= 1 + formula.places().count();
            if (workLeft < 0) {
                throw new NoVerdictException(
                        NoVerdictException.Reason.OVER_BUDGET, "a formula is too intricate for the kept graph");
            }
        }

        @Override
        public void close() {
            memory.accept(-bytes);
        }

        /** {@code unpaidBytes} is that of the rest which was filled in, and whose parts this one may hold. */
        Rest at(int level, PartialFormulas.Filled filled, long unpaidBytes) {
            Interruption.poll();
            Formula formula = filled.formula();
            Key key = new Key(level, formula);
            Rest rest = rests.get(key);
            if (rest == null) {
                boolean settled = formula.places().findAny().isEmpty();
                long formulaBytes = settled ? 0 : unpaidBytes + filled.newBytes();
                long needed = level == levels.length || formula.equals(PartialFormulas.NEVER)
                        ? 0
                        : BYTES_PER_REST
                                + formulaBytes
                                + (long) Integer.BYTES * levels[level].valueCount()
                                + (long) bitsPerNode * levels[level].nodes() / Byte.SIZE;
                boolean kept = settled || bytes + needed <= MOST_BYTES_PER_QUESTION;
                rest = new Rest(this, level, formula, kept, kept ? 0 : formulaBytes);
                if (kept) {
                    charge(needed);
                    rests.put(key, rest);
                }
            }
            return rest;
        }

        AlikeValues alike(int level, int[] locals) {
            return alikeValues.computeIfAbsent(
                    new Reading(level, Ints.asList(locals)), _ -> new AlikeValues(this::charge));
        }
    }

    /** What is left of a formula once the levels above one are filled in. It remembers nothing unless it is kept. */
    private final class Rest {
        private final Question question;
        private final int index;
        private final Formula formula;
        private final boolean kept;
        private final boolean never;

        /** The size of the parts of its formula that no kept rest is charged for. */
        private final long unpaidBytes;

        private final BitSet searched = new BitSet();
        private int @Nullable [] localsRead;
        private @Nullable Rest[] byValue = {};
        private @Nullable BigInteger[] counts = {};

        Rest(Question question, int index, Formula formula, boolean kept, long unpaidBytes) {
            this.question = question;
            this.index = index;
            this.formula = formula;
            this.kept = kept;
            this.unpaidBytes = unpaidBytes;
            never = formula.equals(PartialFormulas.NEVER);
        }

        /** Sets the edges from this level down, if it returns true. */
        boolean find(int node, int[] edges) {
            if (never || index == levels.length || searched.get(node)) {
                return !never && index == levels.length;
            }
            if (kept) {
                searched.set(node);
            }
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
            if (kept && counts.length == 0) {
                counts = new BigInteger[level.nodes()];
            }
            BigInteger sum = kept ? counts[node] : null;
            if (sum == null) {
                sum = BigInteger.ZERO;
                for (int edge = level.starts()[node]; edge < level.starts()[node + 1]; edge++) {
                    BigInteger below = after(level.values()[edge]).count(level.children()[edge]);
                    long weight = level.weights()[edge];
                    sum = sum.add(weight == 1 ? below : below.multiply(BigInteger.valueOf(weight)));
                }
                if (kept) {
                    counts[node] = sum;
                }
            }
            return sum;
        }

        private Rest after(int value) {
            Rest known = value < byValue.length ? byValue[value] : null;
            return known != null ? known : learn(value);
        }

        private Rest learn(int value) {
            DiagramLevel level = levels[index];
            int[] locals = localsRead();
            long[] tokens = IntStream.of(locals)
                    .mapToLong(local -> level.tokens(value, local))
                    .toArray();
            int first = kept ? question.alike(index, locals).firstLike(value, tokens) : value;
            Rest next = first == value ? fill(locals, tokens) : after(first);
            if (kept && next.kept) {
                if (byValue.length == 0) {
                    byValue = new Rest[level.valueCount()];
                }
                byValue[value] = next;
            } else {
                question.spend(formula);
            }
            return next;
        }

        private int[] localsRead() {
            if (localsRead == null) {
                int[] places = levels[index].places();
                BitSet read = new BitSet();
                formula.places().forEach(read::set);
                localsRead = IntStream.range(0, places.length)
                        .filter(local -> read.get(places[local]))
                        .toArray();
            }
            return localsRead;
        }

        private Rest fill(int[] locals, long[] tokens) {
            Map<Integer, Long> given = new HashMap<>();
            for (int read = 0; read < locals.length; read++) {
                given.put(levels[index].places()[locals[read]], tokens[read]);
            }
            return question.at(
                    index + 1,
                    PartialFormulas.fill(formula, given, place -> lastLevels.getOrDefault(place, 0) > index),
                    unpaidBytes);
        }
    }
}
