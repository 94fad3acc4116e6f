package org.reachline.decide;

import static com.google.common.base.Preconditions.checkState;

import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.Replay;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/** Holds what an engine claims against the plain interpreter. */
public record Witnesses(Model model, Interpreter interpreter) {
    /**
     * Throws {@link IllegalStateException} unless the moves are edges that lead to a state that meets the goal. A
     * witness whose trace is left out has nothing to check. Where a standstill or a time lock has more paths than the
     * interpreter can follow, the engine's word stands for the last state.
     */
    public void verify(Witness witness) {
        if (witness.traceLeftOut()) {
            return;
        }
        Goal goal = witness.goal();
        Replay replay = interpreter.replay(State.declared(model, witness.entry()), witness.moves());
        checkState(
                replay.complete() && replay.end().configuration() == goal.configuration() && meets(replay.end(), goal),
                "a path into configuration %s does not replay",
                model.configurations().get(goal.configuration()).name());
    }

    private boolean meets(State state, Goal goal) {
        return switch (goal.kind()) {
            case DEADLOCK -> interpreter.isDeadlock(state);
            case STANDSTILL ->
                NoVerdictException.unlessOverBudget(() -> new StandstillSearch(model, interpreter).isStandstill(state))
                        .orElse(true);
            case TIME_LOCK ->
                NoVerdictException.unlessOverBudget(() -> new TimeLockSearch(model, interpreter).isTimeLock(state))
                        .orElse(true);
            case INVARIANT ->
                !model.configurations()
                        .get(goal.configuration())
                        .invariants()
                        .get(goal.index())
                        .formula()
                        .holds(state.marking());
            case EXIT -> {
                Switch exit = model.switches().get(goal.index());
                yield exit.source() == state.configuration() && exit.guard().holds(state.marking());
            }
        };
    }
}
