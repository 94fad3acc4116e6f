package org.reachline.check.job;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.reachline.interpreter.Interpreter;
import org.reachline.interpreter.SearchBudget;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.task.Goal;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Witness;

/**
 * A brief breadth-first search for deadlocks and violations, for a job that is about to end without a verdict. An engine
 * may give up before it has visited any state, as when it proves a task unbounded. One instance serves one search.
 */
final class FindingSearch {
    private static final long WORK = 5_000_000;

    private final Model model;
    private final Interpreter interpreter;
    private final SearchBudget budget = new SearchBudget(WORK);
    private final TraceBudget traces;

    /** How each state was first reached; null for an entry. */
    private final Map<State, @Nullable Arrival> arrivals = new HashMap<>();

    private final Queue<State> pending = new ArrayDeque<>();
    private final Map<Goal, Witness> found = new LinkedHashMap<>();

    private record Arrival(State source, Move move) {}

    FindingSearch(Model model, Interpreter interpreter, TraceBudget traces) {
        this.model = model;
        this.interpreter = interpreter.within(budget);
        this.traces = traces;
    }

    /** Returns what is found near the declared markings of some configurations, also beyond switches. */
    List<Witness> search(Collection<Integer> entries) {
        try {
            entries.forEach(entry -> visit(State.declared(model, entry), null));
            while (!pending.isEmpty()) {
                State state = pending.remove();
                interpreter.forEachEdge(state, edge -> visit(edge.target(), new Arrival(state, edge.move())));
            }
        } catch (NoVerdictException overflowOrOverBudget) {
            // What was found until then still holds.
        }
        return List.copyOf(found.values());
    }

    private void visit(State state, @Nullable Arrival arrival) {
        Configuration net = model.configurations().get(state.configuration());
        if (!arrivals.containsKey(state)) {
            arrivals.put(state, arrival);
            pending.add(state);
            if (interpreter.isDeadlock(state)) {
                note(new Goal(Goal.Kind.DEADLOCK, state.configuration(), 0), state);
            }
            interpreter
                    .violated(state)
                    .forEach(index -> note(new Goal(Goal.Kind.INVARIANT, state.configuration(), index), state));
            budget.spend(net.invariants().size() + net.places().size());
        }
    }

    private void note(Goal goal, State end) {
        if (found.containsKey(goal)) {
            return;
        }
        Deque<Move> moves = new ArrayDeque<>();
        State state = end;
        for (Arrival arrival; (arrival = arrivals.get(state)) != null; state = arrival.source()) {
            moves.push(arrival.move());
        }
        found.put(goal, traces.admit(new Witness(goal, state.configuration(), List.copyOf(moves))));
        budget.spend(moves.size());
    }
}
