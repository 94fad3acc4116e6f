package org.reachline.compose.diagram;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Holds sets of equally long vectors of small numbers, and combines them. A set is an int, and equal sets are equal
 * ints. It stays valid until the next {@link #tidy()}, unless a {@link Root} or an open {@link NodeBuilder} holds it.
 */
public final class Forest {
    public static final int EMPTY = 0;
    /** The set of the one vector that has no values. */
    public static final int UNIT = 1;

    private static final int GARBAGE_RATIO = 4;
    private static final double CRAMPED_GARBAGE_RATIO = 1.25;
    private static final int CHECKS_PER_TIDY = 32;

    public final Meter meter;
    final ResultCache cache;
    final Nodes nodes;

    private final long tidyBytes;
    private final int union;
    private final int intersection;
    private final int difference;
    private final Set<Root> roots = new LinkedHashSet<>();
    private final List<Root> spareRoots = new ArrayList<>();
    private final List<NodeBuilder> builders = new ArrayList<>();
    private final EdgeStack stack;
    private int openBuilders;
    private long liveBytes;
    private long nextTidyBytes;

    /** Keeps a set valid across collections until it is closed. */
    public final class Root implements AutoCloseable {
        private int node;

        private Root(int node) {
            this.node = node;
        }

        public int get() {
            return node;
        }

        public void set(int node) {
            this.node = node;
        }

        public void add(int set) {
            node = union(node, set);
        }

        @Override
        public void close() {
            roots.remove(this);
        }
    }

    /** Makes a forest that drops nothing while it is below {@code tidyBytes} and memory is plentiful. */
    public Forest(Meter meter, long tidyBytes) {
        this.tidyBytes = tidyBytes;
        this.meter = meter;
        cache = new ResultCache(meter);
        nodes = new Nodes(meter);
        stack = new EdgeStack(meter);
        union = cache.newOperations(1);
        intersection = cache.newOperations(1);
        difference = cache.newOperations(1);
    }

    public Root hold(int set) {
        Root root = new Root(set);
        roots.add(root);
        return root;
    }

    /** Returns a root for a set that only saves time. It becomes empty when the forest is tidied while memory is short. */
    public Root holdIfRoom(int set) {
        spareRoots.add(hold(set));
        return spareRoots.getLast();
    }

    public int singleton(int[] vector) {
        int node = UNIT;
        for (int level = vector.length - 1; level >= 0; level--) {
            node = nodes.make(new int[] {vector[level], node}, 0, 2);
        }
        return node;
    }

    /** Returns the least vector of a set that is not empty. */
    public int[] first(int set) {
        checkArgument(set != EMPTY, "the set is empty");
        IntStream.Builder vector = IntStream.builder();
        for (int node = set; node != UNIT; node = nodes.child(Nodes.first(node))) {
            vector.add(nodes.value(Nodes.first(node)));
        }
        return vector.build().toArray();
    }

    public boolean contains(int set, int[] vector) {
        int node = set;
        for (int value : vector) {
            node = nodes.childAt(node, value);
        }
        return node == UNIT;
    }

    public int union(int left, int right) {
        if (left == right || right == EMPTY) {
            return left;
        }
        return left == EMPTY ? right : merge(Math.min(left, right), Math.max(left, right));
    }

    public int intersection(int left, int right) {
        if (left == right) {
            return left;
        }
        return left == EMPTY || right == EMPTY ? EMPTY : filter(intersection, left, right);
    }

    public int difference(int left, int right) {
        if (left == right || left == EMPTY) {
            return EMPTY;
        }
        return right == EMPTY ? left : filter(difference, left, right);
    }

    /** Returns the union of two sets and what the second adds to the first, packed for {@link #whole} and {@link #added}. */
    long absorb(int known, int more) {
        if (known == more || more == EMPTY) {
            return pair(known, EMPTY);
        }
        if (known == EMPTY) {
            return pair(more, more);
        }
        long result = cache.getPair(known, more);
        if (result == ResultCache.MISSING) {
            result = absorbEdges(known, more);
            cache.putPair(known, more, result);
        }
        return result;
    }

    static long pair(int whole, int added) {
        return (long) whole << Integer.SIZE | added;
    }

    static int whole(long absorbed) {
        return (int) (absorbed >>> Integer.SIZE);
    }

    static int added(long absorbed) {
        return (int) absorbed;
    }

    /** Drops the sets that no root holds, if that is worth the time. */
    public void tidy() {
        long bytes = nodes.usedBytes();
        if (bytes < nextTidyBytes) {
            return;
        }
        nextTidyBytes = bytes + tidyBytes / CHECKS_PER_TIDY;
        boolean cramped = bytes > CRAMPED_GARBAGE_RATIO * liveBytes && bytes > meter.headroom();
        if (cramped || bytes > Math.max(tidyBytes, GARBAGE_RATIO * liveBytes)) {
            if (bytes > meter.headroom()) {
                spareRoots.forEach(root -> root.set(EMPTY));
                spareRoots.forEach(Root::close);
                spareRoots.clear();
            }
            collect();
            cache.clear();
            liveBytes = nodes.usedBytes();
            nextTidyBytes = liveBytes;
        }
    }

    /** Runs an operation, and gives it up after about this much work. No other operation may be under way. */
    public void tryWithin(long work, Runnable operation) {
        meter.limitWork(LongMath.saturatedAdd(meter.work(), work));
        try {
            operation.run();
        } catch (Meter.WorkLimitReached _) {
            unfinished().forEach(NodeBuilder::clear);
            openBuilders = 0;
            stack.drop(0);
        } finally {
            meter.limitWork(Long.MAX_VALUE);
        }
    }

    List<NodeBuilder> unfinished() {
        return builders.subList(0, openBuilders);
    }

    /** Builders are finished in the reverse order of their opening. */
    NodeBuilder open() {
        if (openBuilders == builders.size()) {
            builders.add(new NodeBuilder(this));
        }
        return builders.get(openBuilders++);
    }

    int finish(NodeBuilder builder) {
        meter.spend(1 + builder.width());
        openBuilders--;
        return stack.drain(builder, nodes);
    }

    private int merge(int left, int right) {
        int known = cache.get(union, left, right);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes all = nodes;
        int leftEdge = Nodes.first(left);
        int rightEdge = Nodes.first(right);
        int leftEnd = all.end(left);
        int rightEnd = all.end(right);
        meter.spend(all.width(left) + all.width(right));
        int base = stack.push(all.width(left) + all.width(right));
        int top = base;
        while (leftEdge < leftEnd || rightEdge < rightEnd) {
            int leftValue = leftEdge < leftEnd ? all.value(leftEdge) : Integer.MAX_VALUE;
            int rightValue = rightEdge < rightEnd ? all.value(rightEdge) : Integer.MAX_VALUE;
            int child;
            if (leftValue == rightValue) {
                child = union(all.child(leftEdge), all.child(rightEdge));
                leftEdge += 2;
                rightEdge += 2;
            } else if (leftValue < rightValue) {
                child = all.child(leftEdge);
                leftEdge += 2;
            } else {
                child = all.child(rightEdge);
                rightEdge += 2;
            }
            top = stack.put(top, Math.min(leftValue, rightValue), child);
        }
        // Near a fixed point most unions add nothing.
        int result = stack.popIfEqual(base, top, nodes, left) ? left : pop(base, top, right);
        return cache.put(union, left, right, result);
    }

    private long absorbEdges(int known, int more) {
        Nodes all = nodes;
        int edge = Nodes.first(known);
        int end = all.end(known);
        meter.spend(all.width(known) + all.width(more));
        int wholeBase = stack.push(all.width(known) + all.width(more));
        int addedBase = stack.push(all.width(more));
        int wholeTop = wholeBase;
        int addedTop = addedBase;
        for (int moreEdge = Nodes.first(more), moreEnd = all.end(more); moreEdge < moreEnd; moreEdge += 2) {
            int value = all.value(moreEdge);
            for (; edge < end && all.value(edge) < value; edge += 2) {
                wholeTop = stack.put(wholeTop, all.value(edge), all.child(edge));
            }
            int child = EMPTY;
            if (edge < end && all.value(edge) == value) {
                child = all.child(edge);
                edge += 2;
            }
            long grown = absorb(child, all.child(moreEdge));
            wholeTop = stack.put(wholeTop, value, whole(grown));
            if (added(grown) != EMPTY) {
                addedTop = stack.put(addedTop, value, added(grown));
            }
        }
        if (addedTop == addedBase) {
            stack.drop(wholeBase);
            return pair(known, EMPTY);
        }
        for (; edge < end; edge += 2) {
            wholeTop = stack.put(wholeTop, all.value(edge), all.child(edge));
        }
        int added = pop(addedBase, addedTop, more);
        return pair(pop(wholeBase, wholeTop, more), added);
    }

    /** Makes the node of the topmost edges. Comparing them with a likely node is cheaper than a look-up among all nodes. */
    private int pop(int base, int top, int likely) {
        return stack.popIfEqual(base, top, nodes, likely) ? likely : stack.pop(base, top, nodes);
    }

    private int filter(int operation, int left, int right) {
        int known = cache.get(operation, left, right);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes all = nodes;
        int rightEdge = Nodes.first(right);
        int rightEnd = all.end(right);
        meter.spend(all.width(left));
        int base = stack.push(all.width(left));
        int top = base;
        for (int leftEdge = Nodes.first(left), leftEnd = all.end(left); leftEdge < leftEnd; leftEdge += 2) {
            int value = all.value(leftEdge);
            while (rightEdge < rightEnd && all.value(rightEdge) < value) {
                rightEdge += 2;
            }
            int other = rightEdge < rightEnd && all.value(rightEdge) == value ? all.child(rightEdge) : EMPTY;
            int child = operation == difference
                    ? difference(all.child(leftEdge), other)
                    : intersection(all.child(leftEdge), other);
            if (child != EMPTY) {
                top = stack.put(top, value, child);
            }
        }
        return cache.put(operation, left, right, pop(base, top, left));
    }

    private void collect() {
        try (Survivors survivors = nodes.newSurvivors()) {
            roots.forEach(root -> survivors.mark(root.get()));
            unfinished().forEach(builder -> builder.children().forEach(survivors::mark));
            survivors.seal();
            nodes.compact(survivors);
            roots.forEach(root -> root.set(survivors.offsetOf(root.get())));
            unfinished().forEach(builder -> builder.replaceAll(survivors::offsetOf));
        }
    }
}
