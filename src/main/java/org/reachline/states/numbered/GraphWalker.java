package org.reachline.states.numbered;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.part.ClockDiagrams;

/** Shows a visitor any stretches of a graph's states, with their edges. One thread uses it, and any number of them may share a graph. */
public final class GraphWalker {
    /** A block of states stays in the processor's cache. */
    private static final int MOST_STATES = 256;

    /** Limits the block of a wide net, which has values for each clock and each spontaneous transition. */
    private static final int MOST_VALUES = 1 << 16;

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
        private final NumberedStates states;
        private final long[] nextKey;
        private final EdgeFinder edges;

        /** The places whose clocks are on a level form a chain: the first for each level, and the next for each place, or -1. */
        private final int[] firstOnLevel;

        private final int[] nextOnLevel;

        TableWalk(MarkingTable table) {
            this.table = table;
            net = graph.nets.get(table.configuration);
            int columns = 1 + table.timedPlaces.length + net.spontaneous().length;
            states = new NumberedStates(
                    table, Math.clamp(MOST_VALUES / columns, 1, Math.min(MOST_STATES, visitor.mostStates())));
            nextKey = new long[table.keys.words()];
            firstOnLevel = new int[table.timedPlaces.length + 1];
            nextOnLevel = new int[net.placeCount()];
            edges = new EdgeFinder(graph, states, visitor);
        }

        void walk(long from, long to) {
            for (long rank = from, row = table.rowAt(from); rank < to; row++) {
                beginMarking(row);
                long first = table.firstRank(row);
                for (long end = Math.min(to, table.firstRank(row + 1)); rank < end; rank += states.size) {
                    states.firstId = graph.idOf(rank);
                    states.size = (int) Math.min(states.capacity, end - rank);
                    if (!states.clockedPlaces.isEmpty()) {
                        setClocks(ClockDiagrams.NO_LEVEL, 0, 0, states.size);
                        listMembers(sets.rootOf(table.setOf(row)), 1, first - rank);
                    }
                    edges.visitStates();
                    states.changedPlaces.clear();
                }
            }
        }

        private void beginMarking(long row) {
            table.readKey(row, nextKey);
            table.keys.change(states.key, nextKey, states.tokens, states.changedPlaces);
            Arrays.fill(firstOnLevel, -1);
            long set = table.setOf(row);
            states.clockedPlaces.clear();
            for (int place : table.timedPlaces) {
                if (states.tokens[place] > 0) {
                    int level = sets.levelOf(set, states.clockedPlaces.size());
                    states.clockedPlaces.add(place);
                    nextOnLevel[place] = firstOnLevel[level];
                    firstOnLevel[level] = place;
                }
            }
            edges.beginMarking();
        }

        /** Writes the clocks of those members of a node that lie in the block. Its first member would have an index, which may be negative. */
        private void listMembers(long node, int level, long firstIndex) {
            int branches = sets.branches(node);
            int branch = firstIndex < 0 ? sets.branchOfMember(node, -firstIndex) : 0;
            long index = branch == 0 ? firstIndex : firstIndex + sets.before(node, branch);
            for (; branch < branches && index < states.size; branch++) {
                long child = sets.child(node, branch);
                long size = sets.size(child);
                boolean last = sets.branches(child) == 0;
                long passed = index < 0 ? -index / size : 0;
                long value = sets.low(node, branch) + passed;
                long end = Math.min(states.size, firstIndex + sets.before(node, branch + 1));
                for (index += passed * size; index < end; index += size, value++) {
                    setClocks(level, value, (int) Math.max(0, index), (int) Math.min(end, index + size));
                    if (!last) {
                        listMembers(child, level + 1, index);
                    }
                }
            }
        }

        private void setClocks(int level, long value, int from, int to) {
            for (int place = firstOnLevel[level]; place >= 0; place = nextOnLevel[place]) {
                long[] clocks = states.clocks(place);
                long clock = Math.min(value, net.stop(place));
                for (int state = from; state < to; state++) {
                    clocks[state] = clock;
                }
            }
        }
    }
}
