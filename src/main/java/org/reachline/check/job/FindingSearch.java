package org.reachline.check.job;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StateSearch;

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

    private final StateSearch search;
    private final Map<Goal, Witness> found = new LinkedHashMap<>();

    FindingSearch(Model model, Interpreter interpreter, TraceBudget traces) {
        this.model = model;
        this.interpreter = interpreter;
        this.traces = traces;
        search = new StateSearch(model, interpreter, budget);
    }

    /** Returns what is found near the declared markings of some configurations, also beyond switches. */
    List<Witness> search(Collection<Integer> entries) {
        try {
            search.run(entries, state -> {
                examine(state);
                return false;
            });
        } catch (NoVerdictException | CancellationException endedEarly) {
            // What was found until then still holds.
        }
        return List.copyOf(found.values());
    }

    private void examine(State state) {
        Configuration net = model.configurations().get(state.configuration());
        if (interpreter.isDeadlock(state)) {
            note(new Goal(Goal.Kind.DEADLOCK, state.configuration(), 0), state);
        }
        interpreter
                .violated(state)
                .forEach(index -> note(new Goal(Goal.Kind.INVARIANT, state.configuration(), index), state));
        budget.spend(net.invariants().size() + net.places().size());
    }

    private void note(Goal goal, State end) {
        if (!found.containsKey(goal)) {
            Witness witness = search.witness(goal, end);
            found.put(goal, traces.admit(witness));
            budget.spend(witness.moves().size());
        }
    }
}
