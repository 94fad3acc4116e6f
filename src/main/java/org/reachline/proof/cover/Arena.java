package org.reachline.proof.cover;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * The graph that a finished search has found, with what its zones say about time. Each reachable real state has one of its markings.
 * Each real move is one of its <i>taken</i> edges or an exit, or changes nothing that the cover has. One thread uses it at a time.
 */
final class Arena {
    /** For a member of an orbit and a marking, in a list that grows. */
    static final int BYTES_PER_PAIR = 12;

    final CoverGraph graph;
    final CoverSearch search;
    final SearchMeter meter;
    final BitSet reached = new BitSet();
    final int reachedCount;
    final Supplier<MarkingParts> parts = Suppliers.memoize(() -> new MarkingParts(this));

    /** The markings in which time cannot pass without end. */
    final BitSet limited = new BitSet();
    /** By place, the markings in which its clock has a bound. */
    final Map<Integer, BitSet> boundedIn = new HashMap<>();

    /** By place, the markings in which no time passes once its clock is beyond some value. The run may still come there later. */
    final Map<Integer, BitSet> stoppedBy = new HashMap<>();

    /** By place, the markings with an option that waits on it. */
    final Map<Integer, BitSet> waitingOn = new HashMap<>();

    /** The sources of the taken edges into a marking are {@code sources[firstSource[marking]]} up to the next marking's first. */
    private final int[] firstSource;

    private final int[] sources;

    /** For each of the sources, the renaming of its edge. It is empty without swaps. */
    private final int[] renamings;

    /** Takes a marking together with the index of one member of an {@link Orbit}. */
    interface MemberAction {
        void accept(int member, int marking);
    }

    Arena(CoverGraph graph, CoverSearch search) {
        this.graph = graph;
        this.search = search;
        meter = search.meter;
        ZoneLists zones = search.zonesOf(0);
        for (int marking = 0; marking < graph.size(); marking++) {
            meter.tick(1);
            if (zones.count(marking) > 0) {
                reached.set(marking);
                noteBounds(marking, zones);
            }
        }
        reachedCount = reached.cardinality();
        firstSource = meter.memory.newInts(graph.size() + 2L);
        sources = meter.memory.newInts(graph.firstEdge(graph.size()));
        renamings = meter.memory.newInts(graph.symmetry.isTrivial() ? 0 : sources.length);
        for (int edge = 0; edge < sources.length; edge++) {
            if (isTaken(edge)) {
                firstSource[graph.knownTarget(edge) + 2]++;
            }
        }
        for (int index = 1; index < firstSource.length; index++) {
            firstSource[index] += firstSource[index - 1];
        }
        for (int marking = 0; marking < graph.size(); marking++) {
            meter.tick(1);
            for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
                if (graph.isLate(edge) && reached.get(marking)) {
                    add(waitingOn, graph.move(edge).waitsOn(), marking);
                }
                if (isTaken(edge)) {
                    int index = firstSource[graph.knownTarget(edge) + 1]++;
                    sources[index] = marking;
                    if (renamings.length > 0) {
                        renamings[index] = graph.renaming(edge);
                    }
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

    private void add(Map<Integer, BitSet> byPlace, int place, int marking) {
        BitSet own = byPlace.computeIfAbsent(place, _ -> new BitSet());
        int before = own.size();
        own.set(marking);
        meter.charge((own.size() - before) / Byte.SIZE);
    }

    /** Charges the search for a set that it keeps, and returns that. */
    BitSet kept(BitSet markings) {
        meter.charge(SearchMeter.bytesOf(markings));
        return markings;
    }

    boolean isTaken(int edge) {
        int target = graph.knownTarget(edge);
        return target != CoverGraph.UNKNOWN && reached.get(target);
    }

    /** Gives each source with what a member of an orbit is there. */
    void forEachSource(Orbit<?> orbit, int member, int marking, MemberAction action) {
        meter.tick(1 + firstSource[marking + 1] - firstSource[marking]);
        for (int index = firstSource[marking]; index < firstSource[marking + 1]; index++) {
            action.accept(renamings.length == 0 ? member : orbit.before(renamings[index], member), sources[index]);
        }
    }

    boolean anyEdge(int marking, IntPredicate test) {
        meter.tick(1);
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
            meter.tick(1);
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

    /** Returns some markings, and those from which some taken edges lead to them through others. No renaming changes what these mean. */
    BitSet reaching(BitSet goals, BitSet through, IntPredicate edges) {
        return reaching(new Orbit<>(graph.symmetry, 0, (_, same) -> same), List.of(goals), List.of(through), edges)
                .getFirst();
    }

    /** Does the same with one set of each kind for each member of an orbit. */
    List<BitSet> reaching(Orbit<?> orbit, List<BitSet> goals, List<BitSet> through, IntPredicate edges) {
        return meter.briefly(() -> findReaching(orbit, goals, through, edges));
    }

    private List<BitSet> findReaching(Orbit<?> orbit, List<BitSet> goals, List<BitSet> through, IntPredicate edges) {
        meter.charge(3L * goals.size() * SearchMeter.bytesOf(reached));
        List<BitSet> found = goals.stream().map(some -> (BitSet) some.clone()).toList();
        IntArrayList pending = new IntArrayList();
        MemberAction tryToJoin = (member, source) -> {
            if (!found.get(member).get(source)
                    && through.get(member).get(source)
                    && anyEdge(
                            source,
                            edge -> isTaken(edge)
                                    && found.get(orbit.after(graph.renaming(edge), member))
                                            .get(graph.knownTarget(edge))
                                    && edges.test(edge))) {
                found.get(member).set(source);
                pending.push(source);
                pending.push(member);
                meter.charge(BYTES_PER_PAIR);
            }
        };
        long visits = 0;
        for (int member = 0; member < goals.size(); member++) {
            BitSet own = goals.get(member);
            for (int marking = own.nextSetBit(0); marking >= 0; marking = own.nextSetBit(marking + 1)) {
                forEachSource(orbit, member, marking, tryToJoin);
                for (visits++; !pending.isEmpty(); visits++) {
                    meter.refund(BYTES_PER_PAIR);
                    forEachSource(orbit, pending.popInt(), pending.popInt(), tryToJoin);
                }
            }
        }
        search.spend(visits);
        return found;
    }
}
