package org.reachline.states.markings;

import com.github.luben.zstd.Zstd;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.ints.IntOpenCustomHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.store.NumberWriter;

/** Builds one {@link MarkingDiagram} from the bottom up, with equal nodes once. Not thread-safe. */
public final class DiagramWriter {
    /** The child of every edge of the last level. */
    public static final int END = 0;

    /** About what an edge takes here, with its share of the tables. */
    public static final int BYTES_PER_EDGE = 48;

    private static final int COMPRESSION_LEVEL = 1;

    private final List<PlaceGroup> groups;
    private final Level[] levels;
    private long edges;

    /** There is a level for each group, from the top down, and at least one. */
    public DiagramWriter(List<PlaceGroup> groups) {
        this.groups = groups;
        levels = new Level[groups.size()];
        Arrays.setAll(levels, _ -> new Level());
    }

    /** Adds an edge to the open node of a level. Equal nodes are found only if their edges come in the same order. */
    public void addEdge(int level, int value, int child, long weight) {
        LongArrayList cells = levels[level].cells;
        cells.add((long) value << Integer.SIZE | child);
        cells.add(weight);
    }

    /** If all edges of a level's open node weigh the same, moves that weight out of them and returns it; else 1. */
    long takeCommonWeight(int level) {
        long[] cells = levels[level].cells.elements();
        int first = levels[level].openStart() + 1;
        int end = levels[level].cells.size();
        long weight = cells[first];
        for (int at = first + 2; at < end && weight != 1; at += 2) {
            weight = cells[at] == weight ? weight : 1;
        }
        for (int at = first; at < end && weight != 1; at += 2) {
            cells[at] = 1;
        }
        return weight;
    }

    /** Closes the open node of a level, which has an edge, and returns its number on that level. */
    public int closeNode(int level) {
        Level own = levels[level];
        int start = own.openStart();
        int fresh = own.nodes.size();
        own.starts.add(own.cells.size());
        if (own.nodes.add(fresh)) {
            edges += (own.cells.size() - start) / 2;
            return fresh;
        }
        own.starts.popInt();
        own.cells.size(start);
        return own.lastEqual;
    }

    /** Returns the number of edges that it holds. */
    public long edges() {
        return edges;
    }

    /** The top level has one node, or no level has any. */
    public MarkingDiagram finish(int configuration, MarkingDiagram.Kind kind) {
        NumberWriter out = new NumberWriter().write(levels.length);
        for (int level = 0; level < levels.length; level++) {
            levels[level].write(groups.get(level), out);
        }
        return new MarkingDiagram(configuration, kind, out.length(), Zstd.compress(out.toBytes(), COMPRESSION_LEVEL));
    }

    private static final class Level implements IntHash.Strategy {
        /** For each edge: its value above its child, and then its weight. */
        final LongArrayList cells = new LongArrayList();

        /** Where each node starts, and last the open one. Node 0 has no edges, since the set takes 0 for a free slot. */
        final IntArrayList starts = IntArrayList.of(0, 0);

        final IntOpenCustomHashSet nodes = new IntOpenCustomHashSet(this);
        int lastEqual;

        Level() {
            nodes.add(0);
        }

        int openStart() {
            return starts.topInt();
        }

        @Override
        public int hashCode(int node) {
            long[] all = cells.elements();
            long hash = 0;
            for (int at = starts.getInt(node), end = starts.getInt(node + 1); at < end; at += 2) {
                hash = HashCommon.mix(hash + all[at]) + all[at + 1];
            }
            return Long.hashCode(hash);
        }

        @Override
        public boolean equals(int one, int other) {
            long[] all = cells.elements();
            // Of two equal nodes, the open one has the higher number.
            lastEqual = Math.min(one, other);
            return Arrays.equals(
                    all,
                    starts.getInt(one),
                    starts.getInt(one + 1),
                    all,
                    starts.getInt(other),
                    starts.getInt(other + 1));
        }

        void write(PlaceGroup group, NumberWriter out) {
            Int2IntLinkedOpenHashMap numbers = new Int2IntLinkedOpenHashMap();
            out.write(nodes.size()).write(cells.size() / 2);
            for (int node = 0; node < nodes.size(); node++) {
                out.write((starts.getInt(node + 1) - starts.getInt(node)) / 2);
            }
            for (int at = 0; at < cells.size(); at += 2) {
                int value = (int) (cells.getLong(at) >>> Integer.SIZE);
                numbers.putIfAbsent(value, numbers.size());
                out.write(numbers.get(value));
            }
            // Most children are just past the newest one so far. The sign of the distance goes in the lowest bit.
            int newest = 0;
            for (int at = 0; at < cells.size(); at += 2) {
                int child = (int) cells.getLong(at);
                int distance = newest + 1 - child;
                out.write((distance << 1) ^ (distance >> (Integer.SIZE - 1)));
                newest = Math.max(newest, child);
            }
            for (int at = 1; at < cells.size(); at += 2) {
                out.write(cells.getLong(at));
            }
            out.writeList(group.places()).write(numbers.size());
            for (int value : numbers.keySet().toIntArray()) {
                Interruption.poll();
                for (long tokens : group.tokens().apply(value)) {
                    out.write(tokens);
                }
            }
        }
    }
}
