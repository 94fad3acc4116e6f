package org.reachline.compose.diagram;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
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
    private static final long MOST_TIDY_BYTES = 1 << 30;
    private static final int CHECKS_PER_TIDY = 32;

    public final Meter meter;
    final ResultCache cache;
    final Nodes nodes;
    final SetOperations sets;

    private long tidyBytes;
    private boolean followsWholeSets;
    private final Set<Root> roots = new LinkedHashSet<>();
    private final Set<Root> spareRoots = new HashSet<>();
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
            spareRoots.remove(this);
        }
    }

    /** Makes a forest that drops nothing while it is below {@code tidyBytes} and memory is plentiful. */
    public Forest(Meter meter, long tidyBytes) {
        this.tidyBytes = tidyBytes;
        this.meter = meter;
        nodes = new Nodes(meter);
        cache = new ResultCache(meter, nodes);
        stack = new EdgeStack(meter);
        sets = new SetOperations(meter, nodes, cache, stack);
    }

    /**
     * Makes searches follow up whole sets, and not their new parts. That pays only while the results for their old parts are known, so
     * the forest also keeps more results, and is tidied later. It saves a third on safety circuits and doubles the work on pallet loops.
     * So it is off, and only a composition on an idle core turns it on: see {@code journal/one-task-on-many-cores.md}.
     */
    public void followWholeSets() {
        followsWholeSets = true;
        tidyBytes = Math.max(tidyBytes, Math.min(MOST_TIDY_BYTES, meter.headroom() / 3));
        cache.allowLargest();
    }

    boolean followsWholeSets() {
        return followsWholeSets;
    }

    public Root hold(int set) {
        Root root = new Root(set);
        roots.add(root);
        return root;
    }

    /** Returns a root for a set that only saves time. It becomes empty when the forest is tidied while memory is short. */
    public Root holdIfRoom(int set) {
        Root root = hold(set);
        spareRoots.add(root);
        return root;
    }

    public int singleton(int[] vector) {
        int node = UNIT;
        for (int level = vector.length - 1; level >= 0; level--) {
            node = nodes.make(vector[level], node);
        }
        return node;
    }

    /** Returns the least vector of a set that is not empty. */
    public int[] first(int set) {
        return choose(set, _ -> 0);
    }

    /** Returns a vector of a set that is not empty. At each level, a choice gets the number of values and gives the index of one. */
    public int[] choose(int set, IntUnaryOperator choice) {
        checkArgument(set != EMPTY, "the set is empty");
        IntStream.Builder vector = IntStream.builder();
        for (int node = set; node != UNIT; ) {
            int index = choice.applyAsInt(nodes.width(node));
            vector.add(nodes.value(node, index));
            node = nodes.child(node, index);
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

    /** Returns the room that a set would take alone: a cell for each node and each edge. */
    public long cells(int set) {
        return set == EMPTY ? 0 : unseenCells(set, new IntOpenHashSet());
    }

    private long unseenCells(int node, IntSet seen) {
        if (node == UNIT || !seen.add(node)) {
            return 0;
        }
        int width = nodes.width(node);
        meter.spend(1 + width);
        long cells = 1L + width;
        for (int edge = 0; edge < width; edge++) {
            cells += unseenCells(nodes.child(node, edge), seen);
        }
        return cells;
    }

    public int union(int left, int right) {
        return sets.union(left, right);
    }

    public int intersection(int left, int right) {
        return sets.intersection(left, right);
    }

    public int difference(int left, int right) {
        return sets.difference(left, right);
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
            collect(cramped ? 1 : Integer.MAX_VALUE);
            if (!spareRoots.isEmpty() && 2 * nodes.usedBytes() > meter.headroom()) {
                spareRoots.forEach(root -> root.set(EMPTY));
                roots.removeAll(spareRoots);
                spareRoots.clear();
                collect(1);
            }
            cache.clear();
            liveBytes = nodes.usedBytes();
            nextTidyBytes = liveBytes;
        }
    }

    /** Returns how many more bytes could be allocated now. If that is little beside the diagrams, it first frees its empty pages. */
    public long room() {
        if (meter.headroom() < 2 * nodes.usedBytes()) {
            nodes.freeEmptyPages();
        }
        return meter.headroom();
    }

    public void forgetResults() {
        cache.clear();
    }

    /** Runs an operation, or gives it up after about this much work and returns false. No other operation may be under way. */
    public boolean tryWithin(long work, Runnable operation) {
        meter.limitWork(LongMath.saturatedAdd(meter.work(), work));
        try {
            operation.run();
            return true;
        } catch (Meter.WorkLimitReached _) {
            unfinished().forEach(NodeBuilder::clear);
            openBuilders = 0;
            stack.drop(0);
            return false;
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

    /** Returns the node that an open builder would give if one value had another child. */
    int copy(NodeBuilder builder, int value, int child) {
        NodeBuilder copy = open();
        builder.copyTo(copy);
        copy.replace(value, child);
        return finish(copy);
    }

    int finish(NodeBuilder builder) {
        return finish(builder, EMPTY);
    }

    /** Comparing the edges with a likely node's is cheaper than a look-up among all nodes. */
    int finish(NodeBuilder builder, int likely) {
        meter.spend(1 + builder.width());
        openBuilders--;
        return stack.drain(builder, nodes, likely);
    }

    private void collect(int room) {
        try (Survivors survivors = nodes.newSurvivors()) {
            roots.forEach(root -> survivors.mark(root.get()));
            unfinished().forEach(builder -> builder.children().forEach(survivors::mark));
            survivors.seal();
            nodes.compact(survivors, room);
            roots.forEach(root -> root.set(survivors.offsetOf(root.get())));
            unfinished().forEach(builder -> builder.replaceAll(survivors::offsetOf));
        }
    }
}
