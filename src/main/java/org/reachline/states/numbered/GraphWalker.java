package org.reachline.states.numbered;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.semantics.step.IndexedNet;

/** Shows a visitor any stretches of a graph's states, with their edges. One thread uses it, and any number of them may share a graph. */
public final class GraphWalker {
    private final NumberedGraph graph;
    private final RankedSets sets;
    private final GraphVisitor visitor;
    private @Nullable TableWalk current;

    public GraphWalker(NumberedGraph graph, GraphVisitor visitor) {
        this.graph = graph;
        this.visitor = visitor;
        sets = graph.sets;
    }

    public void walk(IdRange ids) {
        for (long id = ids.first(); id < ids.end(); ) {
            long rank = graph.rankOf(id);
            TableWalk walk = walkAt(rank);
            long count = Math.min(ids.end() - id, walk.table.endRank - rank);
            walk.walk(rank, rank + count);
            id += count;
        }
    }

    private TableWalk walkAt(long rank) {
        MarkingTable table = graph.tables.values().stream()
                .filter(one -> rank < one.endRank)
                .findFirst()
                .orElseThrow();
        if (current == null || current.table != table) {
            current = new TableWalk(table);
        }
        return current;
    }

    /** Goes through the states of one configuration. */
    private final class TableWalk {
        final MarkingTable table;
        private final IndexedNet net;
        private final long[] key;
        private final int[] tokens;
        private final long[] clocks;
        private final EdgeFinder edges;

        /** The places whose clocks are on a level form a chain: the first for each level, and the next for each place, or -1. */
        private final int[] firstOnLevel;

        private final int[] nextOnLevel;
        private long rank;
        private long endRank;

        TableWalk(MarkingTable table) {
            this.table = table;
            net = graph.nets.get(table.configuration);
            key = new long[table.keys.words()];
            tokens = new int[net.placeCount()];
            clocks = new long[net.placeCount()];
            firstOnLevel = new int[table.timedPlaces.length + 1];
            nextOnLevel = new int[net.placeCount()];
            edges = new EdgeFinder(graph, new State(table.configuration, tokens, clocks), key, visitor);
        }

        void walk(long from, long to) {
            rank = from;
            endRank = to;
            for (long row = table.rowAt(from); rank < to; row++) {
                beginMarking(row);
                visitMembers(sets.rootOf(table.setOf(row)), 1, rank - table.firstRank(row));
            }
        }

        private void beginMarking(long row) {
            table.readKey(row, key);
            table.keys.unpack(key, tokens);
            Arrays.fill(firstOnLevel, -1);
            long set = table.setOf(row);
            int clock = 0;
            for (int place : table.timedPlaces) {
                clocks[place] = 0;
                if (tokens[place] > 0) {
                    int level = sets.levelOf(set, clock++);
                    nextOnLevel[place] = firstOnLevel[level];
                    firstOnLevel[level] = place;
                }
            }
            visitor.marking(table.configuration, tokens);
            edges.beginMarking();
        }

        /** Visits the members of a node on some level, but for the first few, until the stretch ends. */
        private void visitMembers(long node, int level, long skipped) {
            int branches = sets.branches(node);
            if (branches == 0) {
                edges.visitState(graph.idOf(rank++));
            }
            for (int branch = 0; branch < branches && rank < endRank; branch++) {
                long child = sets.child(node, branch);
                long size = sets.size(child);
                long member = sets.before(node, branch);
                long value = sets.low(node, branch);
                long end = sets.before(node, branch + 1);
                if (skipped > member) {
                    long passed = (Math.min(skipped, end) - member) / size;
                    member += passed * size;
                    value += passed;
                }
                for (; member < end && rank < endRank; member += size, value++) {
                    for (int place = firstOnLevel[level]; place >= 0; place = nextOnLevel[place]) {
                        clocks[place] = Math.min(value, net.stop(place));
                    }
                    visitMembers(child, level + 1, Math.max(0, skipped - member));
                }
            }
        }
    }
}
