package org.reachline.states.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * Draws plain sets of vectors, and compares them with diagrams. Each level's values lie in a short range: at 0, across
 * the largest value that a leaf holds, or up to 2^31.
 */
final class PlainSets {
    static final int RANGE = 8;

    private static final int SEEDS = 300;
    private static final List<Long> BASES = List.of(0L, 0L, Sets.LARGEST_IN_LEAF - 3L, (1L << 31) - RANGE + 1);

    final DiagramSets sets = new DiagramSets(new MemoryAccount(new MemoryPool(1 << 28)));
    final SplittableRandom random;
    final int levels;

    private final long[] bases;

    PlainSets(long seed) {
        random = new SplittableRandom(seed);
        levels = random.nextInt(1, 5);
        bases = random.ints(levels, 0, BASES.size()).mapToLong(BASES::get).toArray();
    }

    static void forEachSeed(Consumer<PlainSets> claim) {
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                claim.accept(new PlainSets(seed));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        }
    }

    /** Returns the moments that a vector passes, until it is in one of some boxes or has stopped. */
    static List<List<Long>> momentsOf(List<Long> vector, long[] stops, List<Box> due) {
        List<List<Long>> moments = new ArrayList<>(List.of(vector));
        while (true) {
            List<Long> last = moments.getLast();
            List<Long> next = IntStream.range(0, stops.length)
                    .mapToObj(level -> Math.min(stops[level], last.get(level) + 1))
                    .toList();
            if (next.equals(last) || due.stream().anyMatch(box -> contains(box, last))) {
                return moments;
            }
            moments.add(next);
        }
    }

    long value(int level) {
        return bases[level] + random.nextInt(RANGE);
    }

    long largest(int level) {
        return bases[level] + RANGE - 1;
    }

    /** Returns an interval that begins or ends in a level's range, or both. */
    Interval interval(int level) {
        long low = value(level);
        return switch (random.nextInt(4)) {
            case 0 -> Interval.from(low);
            case 1 -> new Interval(0, low);
            default -> new Interval(low, random.nextLong(low, largest(level) + 1));
        };
    }

    /** Returns a box that constrains one or two levels. */
    Box box() {
        List<Interval> sides = new ArrayList<>(Box.all(levels).sides());
        random.ints(2, 0, levels).forEach(level -> sides.set(level, interval(level)));
        return boxOf(sides).constraintsFrom(0) > 0 ? boxOf(sides) : box();
    }

    private static Box boxOf(List<Interval> sides) {
        Box box = Box.all(sides.size());
        for (int level = 0; level < sides.size(); level++) {
            box = box.meet(level, sides.get(level));
        }
        return box;
    }

    List<Box> boxes() {
        return Stream.generate(this::box).limit(random.nextInt(4)).toList();
    }

    /** Returns the members of a few small boxes. */
    Set<List<Long>> vectors() {
        Set<List<Long>> vectors = new HashSet<>();
        for (int boxes = random.nextInt(1, 7); boxes > 0; boxes--) {
            vectors.addAll(Lists.cartesianProduct(IntStream.range(0, levels)
                    .mapToObj(level -> run(value(level), largest(level)))
                    .toList()));
        }
        return vectors;
    }

    private List<Long> run(long first, long largest) {
        return LongStream.rangeClosed(first, largest)
                .limit(random.nextInt(1, 4))
                .boxed()
                .toList();
    }

    static boolean contains(Box box, List<Long> vector) {
        return IntStream.range(0, vector.size())
                .allMatch(level -> box.side(level).contains(vector.get(level)));
    }

    int diagram(Collection<List<Long>> vectors) {
        return vectors.stream().mapToInt(this::diagram).reduce(Sets.EMPTY, sets::union);
    }

    /** Each level is a node of a gap, unless the value is 0, and of that one value. */
    private int diagram(List<Long> vector) {
        NumberWriter out = new NumberWriter();
        for (long value : vector) {
            out.write((value == 0 ? 1 : 2) << NodeWriter.KIND_BITS | NodeWriter.NODE);
            if (value > 0) {
                out.write(value << 1 | 1);
            }
            out.write(1 << 1);
        }
        out.write(Sets.UNIT << NodeWriter.KIND_BITS | NodeWriter.TERMINAL);
        return sets.newReader().read(new NumberReader(out.toBytes()));
    }

    boolean has(int set, List<Long> vector) {
        Box point =
                boxOf(vector.stream().map(value -> new Interval(value, value)).toList());
        return sets.restrict(set, point) != Sets.EMPTY;
    }

    void assertMembers(int set, Set<List<Long>> expected) {
        assertThat(sets.size(set)).isEqualTo(expected.size());
        assertThat(expected).allMatch(vector -> has(set, vector));
    }
}
