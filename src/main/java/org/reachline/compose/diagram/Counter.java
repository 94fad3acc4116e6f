package org.reachline.compose.diagram;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Counts vectors and pairs exactly. It makes no nodes, so it may be called in the middle of another operation. */
public final class Counter {
    private static final int BYTES_PER_LARGE_COUNT = 96;

    private final Forest forest;
    private final int counting;
    /** A count that fits no long is kept here, and stands as a negative number below the cache's mark for a miss. */
    private final List<BigInteger> large = new ArrayList<>();

    /** Otherwise it only tells none from some, and so never has to keep a large count. */
    private final boolean exact;

    public Counter(Forest forest) {
        this(forest, true);
    }

    private Counter(Forest forest, boolean exact) {
        this.exact = exact;
        this.forest = forest;
        counting = forest.cache.newOperations(1);
    }

    public BigInteger size(int set) {
        return decode(count(set));
    }

    /**
     * Counts the pairs that a relation has for the vectors of a set. A relation must always be counted by one counter.
     *
     * @param labels gets the labels of each arc when it is first found on a pair's path
     */
    public BigInteger pairs(int set, Relation relation, BitSet labels) {
        return decode(count(set, relation, labels));
    }

    /** Returns the labels on all pairs that a relation has for the vectors of a set. */
    public static BitSet labels(Forest forest, int set, Relation relation) {
        BitSet labels = new BitSet();
        try (Relations scratch = new Relations(forest)) {
            var _ = new Counter(forest, false).count(set, scratch.test(relation, (_, value) -> value), labels);
        }
        return labels;
    }

    /** Returns the size of the largest set that is under construction now. */
    public BigInteger largestUnfinished() {
        return forest.unfinished().stream()
                .map(node -> decode(node.children().mapToLong(this::count).reduce(0, this::add)))
                .reduce(BigInteger.ZERO, BigInteger::max);
    }

    private long count(int set) {
        if (set <= Forest.UNIT || !exact) {
            return set == Forest.EMPTY ? 0 : 1;
        }
        long sum = forest.cache.getLong(counting, set);
        if (sum == ResultCache.MISSING) {
            Nodes nodes = forest.nodes;
            forest.meter.upkeep(nodes.width(set));
            sum = 0;
            for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
                sum = add(sum, count(nodes.child(set, edge)));
            }
            forest.cache.putLong(counting, set, sum);
        }
        return sum;
    }

    private long count(int set, Relation relation, BitSet labels) {
        if (relation == Relation.IDENTITY || set == Forest.EMPTY) {
            return count(set);
        }
        int operation = relation.operations + Relation.COUNT;
        long sum = forest.cache.getLong(operation, set);
        if (sum == ResultCache.MISSING) {
            Nodes nodes = forest.nodes;
            forest.meter.spend(nodes.width(set));
            sum = 0;
            for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
                for (Arc arc = relation.arcs(nodes.value(set, edge)); arc != Arc.END; arc = arc.next) {
                    long pairs = count(nodes.child(set, edge), arc.below, labels);
                    if (pairs != 0 && !arc.counted) {
                        arc.counted = true;
                        arc.labels.forEach(labels::set);
                    }
                    sum = exact ? add(sum, pairs) : sum | pairs;
                }
            }
            forest.cache.putLong(operation, set, sum);
        }
        return sum;
    }

    private long add(long left, long right) {
        long sum = left + right;
        if ((left | right | sum) >= 0 || left == 0 || right == 0) {
            return sum;
        }
        BigInteger total = decode(left).add(decode(right));
        forest.meter.allocate(BYTES_PER_LARGE_COUNT + total.bitLength() / Byte.SIZE);
        large.add(total);
        return ResultCache.MISSING - (long) large.size();
    }

    private BigInteger decode(long count) {
        return count >= 0 ? BigInteger.valueOf(count) : large.get((int) (ResultCache.MISSING - count) - 1);
    }
}
