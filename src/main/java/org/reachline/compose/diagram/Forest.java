package org.reachline.compose.diagram;

import static com.google.common.base.Preconditions.checkArgument;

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
    private static final int CHECKS_PER_TIDY = 32;

    public final Meter meter;
    final ResultCache cache;
    Nodes nodes;

    private final long tidyBytes;
    private final int union;
    private final int intersection;
    private final int difference;
    private final Set<Root> roots = new LinkedHashSet<>();
    private final List<NodeBuilder> builders = new ArrayList<>();
    private int openBuilders;
    private int[] stack = new int[0];
    private int stackSize;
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
        union = cache.newOperations(1);
        intersection = cache.newOperations(1);
        difference = cache.newOperations(1);
    }

    public Root hold(int set) {
        Root root = new Root(set);
        roots.add(root);
        return root;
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

    /** Drops the sets that no root holds, if that is worth the time. */
    public void tidy() {
        long bytes = nodes.usedBytes();
        if (bytes < nextTidyBytes) {
            return;
        }
        nextTidyBytes = bytes + tidyBytes / CHECKS_PER_TIDY;
        boolean cramped = bytes > 2 * liveBytes && 4 * bytes > meter.headroom();
        if (cramped || bytes > Math.max(tidyBytes, GARBAGE_RATIO * liveBytes)) {
            Nodes old = nodes;
            nodes = new Nodes(meter);
            roots.forEach(root -> root.set(rescue(old, root.get())));
            unfinished().forEach(builder -> builder.replaceAll(child -> rescue(old, child)));
            old.free();
            cache.clear();
            liveBytes = nodes.usedBytes();
            nextTidyBytes = liveBytes;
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
        int base = push(2 * builder.width());
        return pop(base, builder.drainTo(stack, base));
    }

    private int merge(int left, int right) {
        int known = cache.get(union, left, right);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes all = nodes;
        int a = Nodes.first(left);
        int b = Nodes.first(right);
        int aEnd = all.end(left);
        int bEnd = all.end(right);
        meter.spend((aEnd - a + bEnd - b) / 2);
        int base = push(aEnd - a + bEnd - b);
        int top = base;
        while (a < aEnd || b < bEnd) {
            int aValue = a < aEnd ? all.value(a) : Integer.MAX_VALUE;
            int bValue = b < bEnd ? all.value(b) : Integer.MAX_VALUE;
            int child;
            if (aValue == bValue) {
                child = union(all.child(a), all.child(b));
                a += 2;
                b += 2;
            } else if (aValue < bValue) {
                child = all.child(a);
                a += 2;
            } else {
                child = all.child(b);
                b += 2;
            }
            stack[top++] = Math.min(aValue, bValue);
            stack[top++] = child;
        }
        return cache.put(union, left, right, pop(base, top));
    }

    private int filter(int operation, int left, int right) {
        int known = cache.get(operation, left, right);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes all = nodes;
        int b = Nodes.first(right);
        int bEnd = all.end(right);
        meter.spend(all.width(left));
        int base = push(2 * all.width(left));
        int top = base;
        for (int a = Nodes.first(left), aEnd = all.end(left); a < aEnd; a += 2) {
            int value = all.value(a);
            while (b < bEnd && all.value(b) < value) {
                b += 2;
            }
            int other = b < bEnd && all.value(b) == value ? all.child(b) : EMPTY;
            int child = operation == difference ? difference(all.child(a), other) : intersection(all.child(a), other);
            if (child != EMPTY) {
                stack[top++] = value;
                stack[top++] = child;
            }
        }
        return cache.put(operation, left, right, pop(base, top));
    }

    private int rescue(Nodes old, int node) {
        if (node <= UNIT) {
            return node;
        }
        if (old.width(node) < 0) {
            return -old.width(node);
        }
        int base = push(2 * old.width(node));
        int top = base;
        for (int edge = Nodes.first(node), end = old.end(node); edge < end; edge += 2) {
            int child = rescue(old, old.child(edge));
            stack[top++] = old.value(edge);
            stack[top++] = child;
        }
        int copy = pop(base, top);
        old.forward(node, copy);
        return copy;
    }

    /** Sets aside room on the stack for the edges of a node, and returns where it starts. */
    private int push(int cells) {

        if (stackSize + cells > stack.length) {
            stack = meter.resize(stack, 2 * (stackSize + cells));
        }
        stackSize += cells;
        return stackSize - cells;
    }

    private int pop(int base, int top) {
        stackSize = base;
        return nodes.make(stack, base, top);
    }
}
