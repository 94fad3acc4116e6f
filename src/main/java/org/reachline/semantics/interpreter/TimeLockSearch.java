package org.reachline.semantics.interpreter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.platform.failure.NoVerdictException;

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

    /** A state that a search holds costs this much work for each byte, which limits its memory. */
    private static final int WORK_OF_A_BYTE = 6;

    private static final long REMEMBERED_BYTES = 32 << 20;

    /** The loop of the whole net may be as long as the product of those of its parts, so it gets little work. */
    private static final long WORK_OF_A_WHOLE_LOOP = 4_000_000;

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
        Optional<List<StateChange>> way = wayOut(
                start,
                interpreter,
                state -> passing.contains(state) || !isFrozen(state),
                seen -> seen == STATES_BEFORE_CONES && hasFrozenCone(start));
        way.ifPresent(changes -> remember(start, changes.reversed()));
        return way.isEmpty();
    }

    /** Of a way that does not fit it keeps the beginning, which is likely to be asked about next. */
    private void remember(State start, List<StateChange> way) {
        long room = REMEMBERED_BYTES / State.heapBytes(start.marking().length);
        if (!way.isEmpty() && passing.size() + way.size() > room) {
            passing.clear();
        }
        way.stream().limit(room).forEach(change -> passing.add(change.appliedTo(start)));
    }

    /** Whether a loop stops time from a frozen state on, whatever the rest of the net does. False if it cannot tell. */
    boolean hasFrozenCone(State start) {
        return frozenCone(start).isPresent();
    }

    /** Returns an interpreter of a part of the net that has such a loop. Its configuration has the index 0. */
    private Optional<Interpreter> frozenCone(State start) {
        Configuration configuration = model.configurations().get(start.configuration());
        InterpretedNet net = interpreter.net(start);
        IntStream due = IntStream.of(net.fallingDue())
                .filter(transition ->
                        Window.of(net, transition, start).due(model.rules().timing()) == 0);
        for (InstantCone cone : InstantCone.of(configuration, start, due, budget)) {
            Interpreter alone = new Interpreter(cone.alone(configuration, model.rules())).within(budget);
            Predicate<State> isOut = state -> alone.longestWait(state) > 0
                    || !anyClockRuns(net, state, cone.knownPlaces().stream())
                    || mayBeUrgent(start.configuration(), state, cone.knownPlaces());
            if (wayOut(inCone(start), alone, isOut, _ -> false).isEmpty()) {
                return Optional.of(alone);
            }
        }
        return Optional.empty();
    }

    private static State inCone(State state) {
        return new State(0, state.marking(), state.clocks());
    }

    /**
     * Returns the states before the first that steps lead to and {@code isOut} accepts, if there is one. It searches
     * depth first, since many steps may come in any order.
     *
     * @param hopeless is asked with each new number of states seen whether there is surely none
     */
    private Optional<List<StateChange>> wayOut(
            State start, Interpreter stepper, Predicate<State> isOut, IntPredicate hopeless) {
        if (isOut.test(start)) {
            return Optional.of(List.of());
        }
        Map<StateChange, @Nullable StateChange> parents = new HashMap<>();
        Deque<StateChange> pending = new ArrayDeque<>(List.of(StateChange.between(start, start)));
        parents.put(pending.element(), null);
        AtomicBoolean givenUp = new AtomicBoolean();
        while (!pending.isEmpty()) {
            StateChange source = pending.pop();
            boolean ends = stepper.anyEdge(source.appliedTo(start), edge -> {
                if (!(edge.move() instanceof Move.Fire)) {
                    return false;
                }
                StateChange target = StateChange.between(start, edge.target());
                if (parents.containsKey(target)) {
                    return false;
                }
                if (isOut.test(edge.target())) {
                    return true;
                }
                budget.spend(WORK_OF_A_BYTE * target.heapBytes());
                parents.put(target, source);
                pending.push(target);
                givenUp.set(hopeless.test(parents.size()));
                return givenUp.get();
            });
            if (ends) {
                return givenUp.get()
                        ? Optional.empty()
                        : Optional.of(Stream.iterate(source, Objects::nonNull, parents::get)
                                .toList());
            }
        }
        return Optional.empty();
    }

    /** Whether a transition is due at once although some clock has not stopped, and no urgent switch is open. */
    public boolean isFrozen(State state) {
        return interpreter.longestWait(state) == 0
                && !interpreter.isUrgent(state)
                && anyClockRuns(interpreter.net(state), state, IntStream.range(0, state.marking().length));
    }

    private static boolean anyClockRuns(InterpretedNet net, State state, IntStream places) {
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

    /**
     * Returns the transitions of one loop that a time lock runs into, each of whose steps has one that falls due. Returns
     * none if the loop is too long to follow.
     */
    public List<Transition> loopFrom(State locked) {
        List<Transition> transitions =
                model.configurations().get(locked.configuration()).transitions();
        Interpreter briefly = interpreter.within(new SearchBudget(WORK_OF_A_WHOLE_LOOP));
        return NoVerdictException.unlessOverBudget(() -> loop(briefly, locked))
                .or(() -> NoVerdictException.unlessOverBudget(() -> frozenCone(locked)
                        .map(alone -> loop(alone.within(new SearchBudget(MOST_WORK)), inCone(locked)))
                        .orElseGet(() -> loop(interpreter, locked))))
                .orElse(List.of())
                .stream()
                .map(transitions::get)
                .toList();
    }

    /** Follows the first such step of each state, and holds only one earlier state, as in Brent's method. */
    private static List<Integer> loop(Interpreter stepper, State start) {
        Set<Integer> fired = new LinkedHashSet<>();
        State landmark = start;
        State state = start;
        for (long steps = 1; ; steps++) {
            Edge step = dueStep(stepper, state);
            fired.addAll(((Move.Fire) step.move()).transitions());
            state = step.target();
            if (state.equals(landmark)) {
                return List.copyOf(fired);
            }
            if (Long.bitCount(steps) == 1) {
                landmark = state;
                fired.clear();
            }
        }
    }

    private static Edge dueStep(Interpreter stepper, State state) {
        InterpretedNet net = stepper.net(state);
        List<Edge> found = new ArrayList<>();
        stepper.anyEdge(
                state,
                edge -> edge.move() instanceof Move.Fire fire
                        && fire.transitions().stream().map(net::transition).anyMatch(Transition::fallsDue)
                        && found.add(edge));
        return found.getFirst();
    }
}
