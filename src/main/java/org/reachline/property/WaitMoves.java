package org.reachline.property;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;

/**
 * Which moves begin, continue and end the wait of a {@code leads to}.
 *
 * @param moves those that continue it, unless they lead to a state with the response. A step that it does not take is the
 *     response, and a switch that it does not take ends the wait without fault.
 * @param beginning the steps that begin it and are not the response themselves; null if a state begins it
 * @param answeredAtOnce the steps that are both the trigger and the response, and no cycle; null unless both sides are steps
 */
record WaitMoves(
        MoveFilter moves,
        @Nullable MoveFilter beginning,
        @Nullable MoveFilter answeredAtOnce) {
    static WaitMoves of(Model model, Claim.LeadsTo claim) {
        MoveFilter moves = claim.scope().isLocal()
                ? MoveFilter.stepsAnd(
                        model,
                        index -> WaitCarrying.carries(model, model.switches().get(index), claim))
                : MoveFilter.stepsAnd(
                        model, index -> model.switches().get(index).target() != Switch.OUTSIDE);
        MoveFilter beginning = claim.trigger() instanceof Fires trigger
                ? MoveFilter.ALL.firing(trigger.onlyIn(claim.scope()::judges))
                : null;
        Fires response = claim.endingSteps().orElse(null);
        if (response == null) {
            return new WaitMoves(moves, beginning, null);
        }
        if (beginning == null) {
            return new WaitMoves(moves.avoiding(response), null, null);
        }
        List<List<Integer>> triggers = ((Fires) claim.trigger()).transitions();
        Fires other = response.onlyIn(index -> !Set.copyOf(triggers.get(index))
                .equals(Set.copyOf(response.transitions().get(index))));
        return new WaitMoves(moves.avoiding(response), beginning.avoiding(other), beginning.firing(other));
    }

    /** Returns the formula of the states in which an open switch would end the wait. */
    StateFormula.Marking endingSwitchOpen(Model model) {
        return StateFormula.opening(model, index -> !moves.takesSwitch(index));
    }
}
