package org.reachline.decide;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.reachline.model.State;
import org.reachline.model.language.text.DependencyOrder;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Decides, for one standstill at a time, whether it only leads to a planned end. One thread uses it at a time.
 *
 * @param isEnd accepts the configurations whose deadlocks are planned
 */
public record EndSearch(Interpreter interpreter, IntPredicate isEnd, SearchBudget budget) {
    /** What the questions about one model may cost. */
    public static final long MOST_WORK = 400_000_000;

    /** A state that a search holds costs this much work for each byte, which limits its memory. */
    private static final int WORK_OF_A_BYTE = 8;

    /** Throws {@link NoVerdictException} once the budget is spent. */
    public boolean mayMissAllEnds(State state) {
        return DependencyOrder.findCycle(List.of(state), this::successors).isPresent();
    }

    /** Pays for the memory of a state. */
    public void hold(State state) {
        budget.spend(WORK_OF_A_BYTE * State.heapBytes(state.marking().length));
    }

    /** A deadlock that is not planned leads to itself, so that every path that ends badly is a cycle. */
    private List<State> successors(State state) {
        Set<State> targets = new LinkedHashSet<>();
        interpreter.within(budget).forEachEdge(state, edge -> {
            if (targets.add(edge.target())) {
                hold(edge.target());
            }
        });
        return targets.isEmpty() && !isEnd.test(state.configuration()) ? List.of(state) : List.copyOf(targets);
    }
}
