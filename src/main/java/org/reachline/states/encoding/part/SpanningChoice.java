package org.reachline.states.encoding.part;

import java.util.function.Predicate;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.states.encoding.kernel.StateBlock;

/**
 * An "or" in a spontaneous transition's guard that reads several parts. No table of one part can decide it, so it is
 * worked out for each state that the tables allow. Immutable.
 *
 * @param bit the transition's in the masks of its bank
 */
record SpanningChoice(long bit, TokenCondition condition, PartLayout layout) {
    /** Clears the transition's bit for the states of a block in which the condition fails. */
    void restrict(StateBlock block, long[] masks) {
        for (int index = 0; index < block.size(); index++) {
            if ((masks[index] & bit) != 0 && !condition.holdsIf(holdingIn(block, index))) {
                masks[index] &= ~bit;
            }
        }
    }

    private Predicate<Transition.Test> holdingIn(StateBlock block, int index) {
        return test -> {
            if (test.place() == Transition.Test.NO_PLACE) {
                return test.holdsWith(0);
            }
            int part = layout.partOf(test.place());
            int local = (int) block.read(layout.slot(part), index);
            return test.holdsWith(layout.parts().get(part).states().get(local).marking()[layout.local(test.place())]);
        };
    }
}
