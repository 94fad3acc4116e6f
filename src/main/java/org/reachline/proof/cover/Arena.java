package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * The graph that a finished search has found, with what its zones say about time. Each reachable real state has one of its markings.
 * Each real move is one of its <i>taken</i> edges or an exit, or changes nothing that the cover has. One thread uses it at a time.
 */
final class Arena {
    final CoverGraph graph;
    final CoverSearch search;
    final BitSet reached = new BitSet();

    /** The markings in which time cannot pass without end. */
    final BitSet limited = new BitSet();
    /** By place, the markings in which its clock has a bound. */
    final Map<Integer, BitSet> boundedIn = new HashMap<>();

    /** By place, the markings in which no time passes once its clock is beyond some value. The run may still come there later. */
    final Map<Integer, BitSet> stoppedBy = new HashMap<>();

    /** The sources of the taken edges into a marking are {@code sources[firstSource[marking]]} up to the next marking's first. */
    private final int[] firstSource;

    private final int[] sources;

    Arena(CoverGraph graph, CoverSearch search) {
        this.graph = graph;
        this.search = search;
        ZoneLists zones = search.zonesOf(0);
        for (int marking = 0; marking < graph.size(); marking++) {
            if (zones.count(marking) > 0) {
                reached.set(marking);
                noteBounds(marking, zones);
            }
        }
        firstSource = search.memory().newInts(graph.size() + 2L);
        sources = search.memory().newInts(graph.firstEdge(graph.size()));
        for (int edge = 0; edge < sources.length; edge++) {
            if (isTaken(edge)) {
                firstSource[graph.knownTarget(edge) + 2]++;
            }
        }
        for (int index = 1; index < firstSource.length; index++) {
            firstSource[index] += firstSource[index - 1];
        }
        for (int marking = 0; marking < graph.size(); marking++) {
            for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
                if (isTaken(edge)) {
                    sources[firstSource[graph.knownTarget(edge) + 1]++] = marking;
                }
            }
        }
    }

    private void noteBounds(int marking, ZoneLists lists) {
        MarkingClocks deadlines = graph.deadlines(marking);
        int rows = deadlines.places.length + 1;
        int[] zones = lists.zones(marking);
        limited.set(marking, deadlines.urgent);
        for (int row = 1; row < rows; row++) {
            boolean bounded = true;
            for (int index = 0; index < lists.count(marking); index++) {
                bounded &= zones[ZoneLists.FIRST_ZONE + (index * rows + row) * rows] != OpenZones.INFINITE;
            }
            if (bounded) {
                limited.set(marking);
                add(boundedIn, deadlines.places[row - 1], marking);
                add(stoppedBy, deadlines.places[row - 1], marking);
            }
        }
        deadlines.dueForGood().forEach(due -> {
            limited.set(marking);
            if (due.length == 1) {
                add(stoppedBy, deadlines.places[due[0] - 1], marking);
            }
        });
    }

    private static void add(Map<Integer, BitSet> byPlace, int place, int marking) {
        byPlace.computeIfAbsent(place, _ -> new BitSet()).set(marking);
    }

    boolean isTaken(int edge) {
        int target = graph.knownTarget(edge);
        return target != CoverGraph.UNKNOWN && reached.get(target);
    }

    void forEachSource(int marking, IntConsumer action) {
        for (int index = firstSource[marking]; index < firstSource[marking + 1]; index++) {
            action.accept(sources[index]);
        }
    }

    boolean anyEdge(int marking, IntPredicate test) {
        for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
            if (test.test(edge)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the edge after the last one that is in the same group as some edge of a marking. */
    int endOfGroup(int marking, int edge) {
        int group = graph.move(edge).group();
        int end = edge + 1;
        while (end < graph.firstEdge(marking + 1) && graph.move(end).group() == group) {
            end++;
        }
        return end;
    }

    BitSet where(IntPredicate test) {
        search.spend(graph.size() / 8);
        BitSet some = new BitSet();
        for (int marking = reached.nextSetBit(0); marking >= 0; marking = reached.nextSetBit(marking + 1)) {
            if (test.test(marking)) {
                some.set(marking);
            }
        }
        return some;
    }

    BitSet allBut(BitSet some) {
        BitSet others = (BitSet) reached.clone();
        others.andNot(some);
        return others;
    }

    /** Returns some markings, and those from which some taken edges lead to them through others. */
    BitSet reaching(BitSet goals, BitSet through, IntPredicate edges) {
        BitSet found = (BitSet) goals.clone();
        spread(
                found,
                goals,
                source -> through.get(source)
                        && anyEdge(
                                source,
                                edge -> isTaken(edge) && found.get(graph.knownTarget(edge)) && edges.test(edge)));
        return found;
    }

    /** Adds to a set each marking that passes a test once a successor is in it, beginning at some that are in it already. */
    void spread(BitSet set, BitSet added, IntPredicate joins) {
        int[] pending = search.memory().newInts(graph.size());
        int count = 0;
        for (int marking = added.nextSetBit(0); marking >= 0; marking = added.nextSetBit(marking + 1)) {
            pending[count++] = marking;
        }
        for (int next = 0; next < count; next++) {
            for (int index = firstSource[pending[next]]; index < firstSource[pending[next] + 1]; index++) {
                int source = sources[index];
                if (!set.get(source) && joins.test(source)) {
                    set.set(source);
                    pending[count++] = source;
                }
            }
        }
        search.memory().free(pending);
        search.spend(count);
    }
}
