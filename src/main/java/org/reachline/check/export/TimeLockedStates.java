package org.reachline.check.export;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.TimeLockSearch;

/**
 * Tells the time locks among the states of a walk. Steps lead from a time lock only to others, so one search answers for
 * the states that follow it. Not thread-safe.
 */
final class TimeLockedStates {
    private static final long REMEMBERED_BYTES = 16 << 20;

    private final Interpreter interpreter;
    private final SearchBudget budget = new SearchBudget(0);
    private final TimeLockSearch search;
    private final Set<State> locked = new HashSet<>();
    private long lockedBytes;

    TimeLockedStates(Interpreter interpreter) {
        this.interpreter = interpreter.within(budget);
        search = new TimeLockSearch(interpreter.model(), interpreter, budget);
    }

    /** Throws {@link NoVerdictException} if the answer takes more than this much of a {@link SearchBudget}. */
    boolean contains(State state, long work) {
        if (locked.contains(state)) {
            return true;
        }
        budget.renew(work);
        if (!search.isTimeLock(state)) {
            return false;
        }
        budget.renew(work - budget.workLeft());
        var _ = NoVerdictException.unlessOverBudget(() -> rememberFrom(state));
        return true;
    }

    /** Goes breadth first. Returns whether there was room for all. */
    private boolean rememberFrom(State start) {
        if (lockedBytes > REMEMBERED_BYTES) {
            locked.clear();
            lockedBytes = 0;
        }
        Queue<State> pending = new ArrayDeque<>(List.of(start));
        boolean full = false;
        while (!full && !pending.isEmpty()) {
            full = interpreter.anyEdge(pending.remove(), edge -> {
                if (edge.move() instanceof Move.Fire && locked.add(edge.target())) {
                    pending.add(edge.target());
                    lockedBytes += State.heapBytes(start.marking().length);
                }
                return lockedBytes > REMEMBERED_BYTES;
            });
        }
        return !full;
    }
}
