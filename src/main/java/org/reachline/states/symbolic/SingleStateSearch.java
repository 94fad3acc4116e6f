package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.SuccessorLister;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Goes on from some sets one state at a time, for a limited amount of work, and hands back what it has found as one or
 * two sets for each marking. Where sets hold only a few states each, that saves adding every one of them to a large
 * diagram. It is used once, by one thread.
 *
 * <p>It expands a state only if its marking was visited before and it has a successor. So whoever looks for goals in the
 * sets that it leaves unexpanded misses none. Work is counted as in {@link org.reachline.states.clocks.ClockSets#work}.
 */
public final class SingleStateSearch {
    /** It holds no more than this for each unit of its work. */
    public static final int BYTES_PER_WORK = 4;

    private static final int WORK_PER_EDGE = 16;
    private static final int PLACES_PER_WORK = 4;
    private static final int WORK_PER_MARKING = 100;
    private static final int WORK_PER_PLACE_OF_MARKING = 4;
    private static final int CHECKS_PER_UNCHECKED = 16;
    private static final int MOST_UNCHECKED = 32;
    private static final int UNKNOWN = -1;

    private final SetGraph graph;
    private final MarkingCodec codec;
    private final SuccessorLister successors;
    private final SingleStates singles;
    private final long mostWork;
    /** A key is the tokens and then the configuration. The field counts from 1 among {@link #markings}. */
    private final RecordTable markingNumbers;

    private final List<Marking> markings = new ArrayList<>();
    /** A key is the index of a marking, and then its clocks. Those that were added first are expanded first. */
    private final RecordTable states;

    private final int[] key;
    private final long[] clocks;
    private long work;
    private long expandedStates;
    private int newInARow;
    private int unchecked;

    private static final class Marking {
        final int index;
        final State state;
        final int[] packed;
        final int[] clockPlaces;
        final long[] stops;
        final IntArrayList expanded = new IntArrayList();
        final IntArrayList unexpanded = new IntArrayList();
        int visited = UNKNOWN;

        Marking(int index, State state, int[] packed, int[] clockPlaces, IndexedNet net) {
            this.index = index;
            this.state = state;
            this.packed = packed;
            this.clockPlaces = clockPlaces;
            stops = new long[clockPlaces.length];
            Arrays.setAll(stops, clock -> net.stop(clockPlaces[clock]));
        }
    }

    /** It gives no memory back, so the account should be its own. */
    public SingleStateSearch(SetGraph graph, SuccessorLister successors, MemoryAccount memory, long mostWork) {
        this.graph = graph;
        this.successors = successors;
        this.mostWork = mostWork;
        codec = graph.codec();
        singles = new SingleStates(graph.sets());
        markingNumbers = new RecordTable(1, memory);
        states = new RecordTable(0, memory);
        clocks = new long[codec.nets().mostPlaces()];
        key = new int[clocks.length + 1];
    }

    /** Returns the least work of an edge in a net with so many places. */
    public static long workPerEdge(int places) {
        return (long) WORK_PER_EDGE + places / PLACES_PER_WORK;
    }

    public long work() {
        return work;
    }

    public long expandedStates() {
        return expandedStates;
    }

    /**
     * Notes the successors of all the states of some sources, or returns false if that is too much work.
     *
     * @throws OutgrownException if a successor does not fit the codec
     */
    public boolean startFrom(StateSets sources) {
        long all = 0;
        for (int source = 0; source < sources.size; source++) {
            all += Math.min(mostWork, graph.sets().diagrams().size(sources.sets[source]));
        }
        boolean affordable = all * workPerEdge(clocks.length) <= mostWork - work;
        for (int source = 0; affordable && source < sources.size; source++) {
            State state = codec.unpack(sources.markings, source * sources.words);
            Marking marking = markingOf(state);
            affordable = singles.allMatch(sources.sets[source], values -> expand(marking, values) >= 0);
        }
        return affordable;
    }

    /**
     * Searches on from the noted states. Then each state that it has reached is in the visited set of its marking, or is
     * given to one of the sinks. Those may also get visited states. All that was expanded is given first.
     *
     * @param visited returns the visited set of a packed marking, or the empty set if the marking must not be expanded
     * @throws OutgrownException if a successor does not fit the codec
     */
    public void finish(ToIntFunction<int[]> visited, SetGraph.Sink expanded, SetGraph.Sink unexpanded) {
        for (int id = states.next(RecordTable.NONE); id != RecordTable.NONE; id = states.next(id)) {
            visit(id, visited);
        }
        markings.forEach(marking -> give(marking, marking.expanded, expanded));
        markings.forEach(marking -> give(marking, marking.unexpanded, unexpanded));
    }

    private void visit(int id, ToIntFunction<int[]> visited) {
        Marking marking = markings.get(states.keyWord(id, 0));
        if (marking.visited == UNKNOWN) {
            marking.visited = visited.applyAsInt(marking.packed);
        }
        for (int clock = 0; clock < marking.stops.length; clock++) {
            clocks[clock] = clockOf(id, clock);
        }
        if (marking.visited == EMPTY) {
            marking.unexpanded.add(id);
        } else if (mayBeNew(marking)) {
            (expand(marking, clocks) > 0 ? marking.expanded : marking.unexpanded).add(id);
        }
    }

    /**
     * A look into a large visited set misses the processor's cache several times, and expanding a visited state again only
     * wastes work. So the longer all states have been new, the fewer are looked up.
     */
    private boolean mayBeNew(Marking marking) {
        if (--unchecked >= 0) {
            return true;
        }
        newInARow = singles.contains(marking.visited, clocks) ? 0 : newInARow + 1;
        unchecked = Math.min(MOST_UNCHECKED, newInARow / CHECKS_PER_UNCHECKED);
        return newInARow > 0;
    }

    /** Returns the number of successors, which it has noted, or -1 if they are too much work. */
    private int expand(Marking marking, long[] values) {
        State state = marking.state;
        long price = workPerEdge(state.marking().length) + values.length / 2;
        int affordable = Math.clamp((mostWork - work) / price, 0, Integer.MAX_VALUE);
        if (affordable == 0) {
            return -1;
        }
        for (int clock = 0; clock < marking.stops.length; clock++) {
            state.clocks()[marking.clockPlaces[clock]] = values[clock];
        }
        List<SuccessorLister.Edge> edges = successors.of(state, affordable);
        work += price * Math.max(1, edges.size());
        if (edges.size() == affordable) {
            return -1;
        }
        for (int index = 0; index < edges.size(); index++) {
            note(edges.get(index).target());
        }
        expandedStates++;
        return edges.size();
    }

    private void note(State target) {
        Marking marking = markingOf(target);
        key[0] = marking.index;
        for (int clock = 0; clock < marking.stops.length; clock++) {
            key[clock + 1] = (int) Math.min(target.clocks()[marking.clockPlaces[clock]], marking.stops[clock]);
        }
        states.intern(key, 0, marking.stops.length + 1);
    }

    private Marking markingOf(State target) {
        int places = target.marking().length;
        System.arraycopy(target.marking(), 0, key, 0, places);
        key[places] = target.configuration();
        int record = markingNumbers.intern(key, 0, places + 1);
        if (markingNumbers.get(record, 0) == 0) {
            addMarking(target);
            markingNumbers.set(record, 0, markings.size());
        }
        return markings.get(markingNumbers.get(record, 0) - 1);
    }

    private void addMarking(State target) {
        int configuration = target.configuration();
        int[] tokens = target.marking();
        work += WORK_PER_MARKING + (long) WORK_PER_PLACE_OF_MARKING * tokens.length;
        markings.add(new Marking(
                markings.size(),
                new State(configuration, tokens, new long[tokens.length]),
                codec.pack(target),
                graph.clockPlaces(target),
                codec.nets().get(configuration)));
    }

    private void give(Marking marking, IntArrayList ids, SetGraph.Sink sink) {
        if (!ids.isEmpty()) {
            int[] records = ids.elements();
            sink.accept(
                    marking.packed,
                    singles.setOf(marking.stops, (state, clock) -> clockOf(records[state], clock), ids.size()));
            graph.sets().diagrams().tidy();
        }
    }

    private long clockOf(int id, int clock) {
        return Integer.toUnsignedLong(states.keyWord(id, clock + 1));
    }
}
