package org.reachline.property;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.TimeLockSearch;

/** The plain meaning of each operation, on a small graph that the interpreter lists and the heap holds. */
public final class InterpretedSets implements ReachableSets {
    private static final int BYTES_OF_AN_ARC = 100;

    private final Interpreter interpreter;
    private final ListedStates states;
    private final List<List<Arc>> leaving = new ArrayList<>();
    private final List<List<Arc>> entering = new ArrayList<>();
    private final Map<Integer, BitSet> sets = new HashMap<>();

    /** An edge, or a switch after a longer wait than that of an edge to the same target, which comes before it. */
    private record Arc(int source, Move move, int target) {}

    /** Lists all that is reachable from some states. */
    public InterpretedSets(Interpreter interpreter, State... starts) {
        this(interpreter, List.of(starts), new SearchBudget(Long.MAX_VALUE), new SearchBudget(Long.MAX_VALUE));
    }

    /** One budget pays for the interpreter's work, and the other for each byte that is held. */
    InterpretedSets(Interpreter plain, List<State> starts, SearchBudget work, SearchBudget bytes) {
        interpreter = plain;
        states = new ListedStates(bytes);
        starts.forEach(this::number);
        for (int next = 0; next < states.size(); next++) {
            int source = next;
            State state = states.get(source);
            Consumer<Edge> list = edge -> {
                if (edge.leadsOutside()) {
                    return;
                }
                bytes.spend(BYTES_OF_AN_ARC);
                Arc arc = new Arc(source, edge.move(), number(edge.target()));
                leaving.get(source).add(arc);
                entering.get(arc.target).add(arc);
            };
            plain.within(work).forEachEdge(state, list);
            plain.lateSwitches(state).forEach(list);
        }
        sets.put(ALL, where(_ -> true));
    }

    boolean lists(State state) {
        return states.contains(state);
    }

    private int number(State state) {
        int number = states.add(state);
        if (number == leaving.size()) {
            leaving.add(new ArrayList<>());
            entering.add(new ArrayList<>());
        }
        return number;
    }

    @Override
    public void compute(int set, SetOperation operation) {
        sets.put(
                set,
                switch (operation) {
                    case SetOperation.Marking(List<Formula> formulas) ->
                        where(state -> formulas.get(configuration(state))
                                .holds(states.get(state).marking()));
                    case SetOperation.Fires(List<List<Integer>> transitions) ->
                        sources(arc -> arc.move instanceof Move.Fire fire
                                && !Collections.disjoint(
                                        fire.transitions(), transitions.get(configuration(arc.source))));
                    case SetOperation.Listed(List<State> listed) ->
                        listed.stream().mapToInt(this::known).collect(BitSet::new, BitSet::set, BitSet::or);
                    case SetOperation.Running(List<List<Integer>> places) -> running(places);
                    case SetOperation.AtRest() ->
                        where(state -> interpreter.longestWait(states.get(state)) == Long.MAX_VALUE);
                    case SetOperation.Intersection(int left, int right) ->
                        where(state -> has(left, state) && has(right, state));
                    case SetOperation.Union(int left, int right) ->
                        where(state -> has(left, state) || has(right, state));
                    case SetOperation.Difference(int left, int right) ->
                        where(state -> has(left, state) && !has(right, state));
                    case SetOperation.Predecessors(int targets, MoveFilter moves) ->
                        sources(arc -> has(targets, arc.target) && takes(moves, arc));
                    case SetOperation.TimeLocked(int among) -> {
                        TimeLockSearch locks = new TimeLockSearch(interpreter.model(), interpreter);
                        yield where(state -> has(among, state) && locks.isTimeLock(states.get(state)));
                    }
                    case SetOperation.Frozen(int among) ->
                        where(state -> has(among, state) && interpreter.longestWait(states.get(state)) == 0);
                    case SetOperation.EndlessSteps(int within) -> endlessSteps(get(within));
                    case SetOperation.SomePath(int through, int goal, MoveFilter moves) ->
                        closure(through, goal, moves, _ -> 1);
                    case SetOperation.EveryPath(int through, int goal, MoveFilter moves) ->
                        closure(through, goal, moves, state -> (int) leaving.get(state).stream()
                                .filter(arc -> takes(moves, arc))
                                .count());
                });
    }

    @Override
    public void release(int set) {
        sets.remove(set);
    }

    @Override
    public BigInteger count(int set) {
        return BigInteger.valueOf(get(set).cardinality());
    }

    @Override
    public BitSet members(int set, List<State> asked) {
        BitSet members = new BitSet();
        for (int index = 0; index < asked.size(); index++) {
            members.set(index, has(set, known(asked.get(index))));
        }
        return members;
    }

    @Override
    public Optional<List<Move>> path(State start, int through, int goal, MoveFilter filter) {
        Map<Integer, Arc> arrivals = new HashMap<>();
        Queue<Integer> queue = new ArrayDeque<>();
        int first = known(start);
        int state = first;
        for (; !has(goal, state); state = queue.remove()) {
            for (Arc arc : has(through, state) ? leaving.get(state) : List.<Arc>of()) {
                if (takes(filter, arc) && arrivals.putIfAbsent(arc.target, arc) == null) {
                    queue.add(arc.target);
                }
            }
        }
        List<Move> moves = new ArrayList<>();
        while (state != first) {
            Arc arrival = requireNonNull(arrivals.get(state));
            moves.add(arrival.move);
            state = arrival.source;
        }
        return Optional.of(moves.reversed());
    }

    @Override
    public LongestStays longestStays(int set, MoveFilter moves) {
        return new ListedStays(stays(set, moves, 0, Math::max), true);
    }

    @Override
    public Stays shortestStays(int set, MoveFilter moves) {
        return new ListedStays(stays(set, moves, Stays.TOO_LONG, Math::min), false);
    }

    /** Each state of the set begins with a first guess, and takes the better time until none changes. */
    private long[] stays(int set, MoveFilter moves, long guess, LongBinaryOperator better) {
        long[] stays = new long[states.size()];
        get(set).stream().forEach(state -> stays[state] = guess);
        Set<Integer> changed = new LinkedHashSet<>(
                IntStream.range(0, stays.length).boxed().toList().reversed());
        while (!changed.isEmpty()) {
            int state = changed.iterator().next();
            changed.remove(state);
            for (Arc arc : entering.get(state)) {
                boolean goesOn = takes(moves, arc);
                long time = LongMath.saturatedAdd(arc.move.delay(), goesOn ? stays[state] : 0);
                if (has(set, arc.source)
                        && (goesOn || arc.move instanceof Move.Fire)
                        && better.applyAsLong(time, stays[arc.source]) != stays[arc.source]) {
                    stays[arc.source] = time;
                    changed.add(arc.source);
                }
            }
        }
        return stays;
    }

    private final class ListedStays implements LongestStays {
        private final long[] stays;
        private final boolean longest;

        ListedStays(long[] stays, boolean longest) {
            this.stays = stays;
            this.longest = longest;
        }

        @Override
        public long longest(int subset) {
            return get(subset).stream().mapToLong(state -> stays[state]).max().orElse(0);
        }

        @Override
        public void computeMeeting(int set, long time, int among) {
            sets.put(set, where(state -> longest ? stays[state] >= time : stays[state] <= time));
        }

        @Override
        public long[] from(List<State> asked) {
            return asked.stream().mapToLong(state -> stays[known(state)]).toArray();
        }

        @Override
        public void close() {}
    }

    private BitSet running(List<List<Integer>> places) {
        List<long[]> stops = interpreter.model().configurations().stream()
                .map(Configuration::clockStops)
                .toList();
        return where(index -> {
            State state = states.get(index);
            return places.get(state.configuration()).stream()
                    .anyMatch(place -> state.marking()[place] > 0
                            && state.clocks()[place] < stops.get(state.configuration())[place]);
        });
    }

    private BitSet endlessSteps(BitSet within) {
        BitSet left = within;
        for (int before = -1; before != left.cardinality(); ) {
            BitSet known = left;
            before = known.cardinality();
            left = sources(arc -> arc.move instanceof Move.Fire && known.get(arc.source) && known.get(arc.target));
        }
        return left;
    }

    /** A state joins once it has {@code needed} arcs into the set. */
    private BitSet closure(int through, int goal, MoveFilter moves, IntUnaryOperator needed) {
        int[] lacking = IntStream.range(0, states.size()).map(needed).toArray();
        BitSet found = where(state -> has(goal, state) || (has(through, state) && lacking[state] == 0));
        Queue<Integer> queue = new ArrayDeque<>(found.stream().boxed().toList());
        while (!queue.isEmpty()) {
            for (Arc arc : entering.get(queue.remove())) {
                if (!found.get(arc.source)
                        && has(through, arc.source)
                        && takes(moves, arc)
                        && --lacking[arc.source] == 0) {
                    found.set(arc.source);
                    queue.add(arc.source);
                }
            }
        }
        return found;
    }

    private boolean takes(MoveFilter moves, Arc arc) {
        return moves.takes(configuration(arc.source), arc.move);
    }

    private BitSet sources(Predicate<Arc> wanted) {
        return where(state -> leaving.get(state).stream().anyMatch(wanted));
    }

    private BitSet where(IntPredicate wanted) {
        BitSet set = new BitSet();
        IntStream.range(0, states.size()).filter(wanted).forEach(set::set);
        return set;
    }

    private int configuration(int state) {
        return states.configuration(state);
    }

    private int known(State state) {
        return states.numberOf(state);
    }

    private boolean has(int set, int state) {
        return get(set).get(state);
    }

    private BitSet get(int set) {
        return requireNonNull(sets.get(set));
    }
}
