package org.reachline.semantics.interpreter;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/** A breadth-first search of single states that keeps the path to each, for as long as a budget lasts. Use once. */
public final class StateSearch {
    private final Model model;
    private final Interpreter interpreter;

    /** How each state was first reached; null for an entry. */
    private final Map<State, @Nullable Arrival> arrivals = new HashMap<>();

    private final Queue<State> pending = new ArrayDeque<>();

    private record Arrival(State source, Move move) {}

    public StateSearch(Model model, Interpreter interpreter, SearchBudget budget) {
        this.model = model;
        this.interpreter = interpreter.within(budget);
    }

    /**
     * Shows each state that the declared markings of some configurations lead to, nearest first, until {@code last}
     * accepts one. Throws {@link NoVerdictException} if the budget ends first, or a place overflows.
     */
    public void run(Collection<Integer> entries, Predicate<State> last) {
        boolean ended = entries.stream().anyMatch(entry -> visit(State.declared(model, entry), null, last));
        while (!ended && !pending.isEmpty()) {
            State state = pending.remove();
            ended = interpreter.anyEdge(
                    state, edge -> !edge.leadsOutside() && visit(edge.target(), new Arrival(state, edge.move()), last));
        }
    }

    /** Returns the path to a state that was shown, as the witness of a goal that it meets. */
    public Witness witness(Goal goal, State end) {
        Deque<Move> moves = new ArrayDeque<>();
        State state = end;
        for (Arrival arrival; (arrival = arrivals.get(state)) != null; state = arrival.source()) {
            moves.push(arrival.move());
        }
        return new Witness(goal, state.configuration(), List.copyOf(moves));
    }

    private boolean visit(State state, @Nullable Arrival arrival, Predicate<State> last) {
        if (arrivals.containsKey(state)) {
            return false;
        }
        arrivals.put(state, arrival);
        pending.add(state);
        return last.test(state);
    }
}
