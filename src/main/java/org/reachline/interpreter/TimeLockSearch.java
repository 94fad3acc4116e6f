package org.reachline.interpreter;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/**
 * Decides, exactly and for one state at a time, whether it is a time lock: whether steps alone lead from it to no state in
 * which time can pass, all clocks have stopped or an urgent switch is open. One thread uses it at a time.
 *
 * <p>Its methods throw {@link NoVerdictException} once its budget is spent.
 */
public final class TimeLockSearch {
    /** What one question may cost. A search for time locks spends less in all, so its answers can be confirmed. */
    public static final long MOST_WORK = 400_000_000;

    /** Most questions are settled within this many states, for less than the cones cost. */
    private static final int STATES_BEFORE_CONES = 32;

    private final Model model;
    private final Interpreter interpreter;
    private final SearchBudget budget;

    /** States in which time stands still, and from which steps lead on to one where it does not. */
    private final Set<State> passing = new HashSet<>();

    public TimeLockSearch(Model model, Interpreter interpreter, SearchBudget budget) {
        this.model = model;
        this.interpreter = interpreter.within(budget);
        this.budget = budget;
    }

    /** For one question. */
    public TimeLockSearch(Model model, Interpreter interpreter) {
        this(model, interpreter, new SearchBudget(MOST_WORK));
    }

    public boolean isTimeLock(State start) {
        return wayOut(
                        start,
                        interpreter,
                        state -> passing.contains(state) || !isFrozen(state),
                        seen -> seen == STATES_BEFORE_CONES && hasFrozenCone(start))
                .map(passing::addAll)
                .isEmpty();
    }

    /** Whether a loop stops time from a frozen state on, whatever the rest of the net does. False if it cannot tell. */
    boolean hasFrozenCone(State start) {
        Configuration configuration = model.configurations().get(start.configuration());
        Net net = interpreter.net(start);
        IntStream due = IntStream.of(net.fallingDue())
                .filter(transition ->
                        Window.of(net, transition, start).due(model.rules().timing()) == 0);
        for (InstantCone cone : InstantCone.of(configuration, start, due, budget)) {
            Interpreter alone = new Interpreter(cone.alone(configuration, model.rules())).within(budget);
            Predicate<State> isOut = state -> alone.longestWait(state) > 0
                    || !anyClockRuns(net, state, cone.knownPlaces().stream())
                    || mayBeUrgent(start.configuration(), state, cone.knownPlaces());
            if (wayOut(new State(0, start.marking(), start.clocks()), alone, isOut, _ -> false)
                    .isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the states before the first that steps lead to and {@code isOut} accepts, if there is one. It searches
     * depth first, since many steps may come in any order.
     *
     * @param hopeless is asked with each new number of states seen whether there is surely none
     */
    private static Optional<Set<State>> wayOut(
            State start, Interpreter interpreter, Predicate<State> isOut, IntPredicate hopeless) {
        Set<State> seen = new HashSet<>();
        SequencedMap<State, Iterator<Edge>> path = new LinkedHashMap<>();
        for (State state = start;
                !isOut.test(state);
                state = path.lastEntry().getValue().next().target()) {
            if (seen.add(state)) {
                if (hopeless.test(seen.size())) {
                    return Optional.empty();
                }
                path.put(state, steps(interpreter, state).iterator());
            }
            while (!path.isEmpty() && !path.lastEntry().getValue().hasNext()) {
                path.pollLastEntry();
            }
            if (path.isEmpty()) {
                return Optional.empty();
            }
        }
        return Optional.of(path.keySet());
    }

    /** Whether a transition is due at once although some clock has not stopped, and no urgent switch is open. */
    private boolean isFrozen(State state) {
        return interpreter.longestWait(state) == 0
                && !interpreter.isUrgent(state)
                && anyClockRuns(interpreter.net(state), state, IntStream.range(0, state.marking().length));
    }

    private static boolean anyClockRuns(Net net, State state, IntStream places) {
        return places.anyMatch(place -> net.timeToStop(state, place) > 0);
    }

    private boolean mayBeUrgent(int configuration, State state, BitSet knownPlaces) {
        return interpreter.switchesFrom(configuration).stream()
                .map(model.switches()::get)
                .filter(Switch::urgent)
                .map(Switch::guard)
                .anyMatch(
                        guard -> guard.holds(state.marking()) || !guard.places().allMatch(knownPlaces::get));
    }

    /** Returns the transitions of one loop that a time lock runs into, each of whose steps has one that falls due. */
    public List<Transition> loopFrom(State locked) {
        List<Transition> transitions =
                model.configurations().get(locked.configuration()).transitions();
        Map<State, Integer> positions = new HashMap<>();
        List<List<Transition>> fired = new ArrayList<>();
        State state = locked;
        while (positions.putIfAbsent(state, fired.size()) == null) {
            Edge step = steps(interpreter, state).stream()
                    .filter(edge -> transitionsOf(edge, transitions).stream().anyMatch(Transition::fallsDue))
                    .findFirst()
                    .orElseThrow();
            fired.add(transitionsOf(step, transitions));
            state = step.target();
        }
        return fired.stream()
                .skip(requireNonNull(positions.get(state)))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static List<Transition> transitionsOf(Edge step, List<Transition> all) {
        return ((Move.Fire) step.move()).transitions().stream().map(all::get).toList();
    }

    private static List<Edge> steps(Interpreter interpreter, State state) {
        return interpreter.edges(state).stream()
                .filter(edge -> edge.move() instanceof Move.Fire)
                .toList();
    }
}
