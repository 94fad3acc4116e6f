package org.reachline.check.job;

import com.google.common.collect.Iterables;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StateSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/**
 * What a search of single states finds out about the time locks of a task. It is the same on every machine.
 *
 * @param witnesses at most one for each configuration
 * @param exhaustive whether every state was looked at, so that the other configurations have none
 */
record TimeLockSample(List<Witness> witnesses, boolean exhaustive) {
    /** For a task that is small enough to go through. It takes up to a few seconds. */
    private static final long WORK_OF_ALL_STATES = TimeLockSearch.MOST_WORK / 2;

    private static final long WORK_OF_NEAREST_STATES = 2_000_000;
    private static final long WORK_OF_WALKS = 40_000_000;
    private static final long WORK_OF_A_STATE = 4_000_000;
    private static final int MOVES_OF_A_WALK = 2_000;
    private static final int MOST_EDGES_OF_A_STATE = 64;

    private static final long BYTES_OF_ALL_STATES = 32 << 20;

    static TimeLockSample of(Task task, BigInteger states) {
        Interpreter interpreter = new Interpreter(task.model());
        boolean small = states.compareTo(BigInteger.valueOf(mostStates(task.model()))) <= 0;
        Map<Integer, Witness> found = new TreeMap<>();
        boolean exhaustive = searchNearestFirst(
                task, interpreter, new SearchBudget(small ? WORK_OF_ALL_STATES : WORK_OF_NEAREST_STATES), found);
        if (!exhaustive) {
            walk(task, interpreter, new SearchBudget(WORK_OF_WALKS), false, found);
            walk(task, interpreter, new SearchBudget(WORK_OF_WALKS), true, found);
        }
        return new TimeLockSample(List.copyOf(found.values()), exhaustive);
    }

    private static long mostStates(Model model) {
        int places = model.configurations().stream()
                .mapToInt(net -> net.places().size())
                .max()
                .orElseThrow();
        return BYTES_OF_ALL_STATES / State.heapBytes(places);
    }

    /** Returns whether it has settled every configuration. */
    private static boolean searchNearestFirst(
            Task task, Interpreter interpreter, SearchBudget budget, Map<Integer, Witness> found) {
        StateSearch search = new StateSearch(task.model(), interpreter, budget);
        TimeLockSearch locks = new TimeLockSearch(task.model(), interpreter, budget);
        try {
            search.run(task.entries(), state -> {
                if (!found.containsKey(state.configuration()) && locks.isTimeLock(state)) {
                    found.put(state.configuration(), search.witness(goalAt(state), state));
                }
                return found.size() == task.model().configurations().size();
            });
            return true;
        } catch (NoVerdictException overBudget) {
            return false;
        }
    }

    /** No step leaves a time lock, so random walks fall into those that lie deep. Short ones take any edge. A {@code far} one takes the steps that the line takes by itself where it can, so that buttons do not hold it back. */
    private static void walk(
            Task task, Interpreter plain, SearchBudget budget, boolean far, Map<Integer, Witness> found) {
        Interpreter interpreter = plain.within(budget);
        SplittableRandom random = new SplittableRandom(0);
        try {
            for (int entry : Iterables.cycle(task.entries())) {
                budget.spend(MOVES_OF_A_WALK);
                List<Move> moves = new ArrayList<>();
                State state = State.declared(task.model(), entry);
                while (moves.size() < (far ? Witness.MAX_MOVES : MOVES_OF_A_WALK)) {
                    if (!found.containsKey(state.configuration())
                            && isPlainlyLocked(state, task.model(), plain, budget)) {
                        found.put(state.configuration(), new Witness(goalAt(state), entry, List.copyOf(moves)));
                    }
                    List<Edge> edges = interpreter.firstEdges(state, MOST_EDGES_OF_A_STATE);
                    edges.removeIf(Edge::leadsOutside);
                    if (edges.isEmpty()) {
                        break;
                    }
                    List<Transition> transitions = task.model()
                            .configurations()
                            .get(state.configuration())
                            .transitions();
                    Predicate<Edge> own = edge -> edge.move() instanceof Move.Fire fire
                            && fire.transitions().stream().map(transitions::get).anyMatch(Transition::fallsDue);
                    if (far && edges.stream().anyMatch(own)) {
                        edges.removeIf(own.negate());
                    }
                    Edge edge = edges.get(random.nextInt(edges.size()));
                    moves.add(edge.move());
                    state = edge.target();
                }
            }
        } catch (NoVerdictException overBudget) {
            // What was found until then still holds.
        }
    }

    /** Gives up on a hard state, since one of the next may be easier. */
    private static boolean isPlainlyLocked(State state, Model model, Interpreter interpreter, SearchBudget total) {
        SearchBudget budget = new SearchBudget(WORK_OF_A_STATE);
        boolean locked;
        try {
            locked = new TimeLockSearch(model, interpreter, budget).isTimeLock(state);
        } catch (NoVerdictException overBudget) {
            locked = false;
        }
        total.spend(WORK_OF_A_STATE - budget.workLeft());
        return locked;
    }

    private static Goal goalAt(State state) {
        return new Goal(Goal.Kind.TIME_LOCK, state.configuration(), 0);
    }
}
