package org.reachline.proof.cover;

import java.util.List;

/**
 * What begins, continues and ends the waits of a {@code leads to} in a cover.
 *
 * @param begins the fact that a wait may begin: in this state, or with the {@code trigger} from it if there is one
 * @param trigger a signal, or {@link CoverQuery#NONE} if states begin the waits
 * @param answers the fact that the state surely is the response
 * @param mayAnswer the fact that it may be
 * @param response the signal of the steps that are the response
 * @param isCycle the fact that a step with both signals ends one wait and begins the next. Otherwise it answers itself.
 * @param carries the mark of the switches that a wait goes on over
 */
public record WaitSides(int begins, int trigger, int answers, int mayAnswer, int response, int isCycle, int carries) {
    /** Returns all that it names. */
    CoverStructure.Fixed fixed() {
        return fixed(CoverQuery.NONE);
    }

    /** Returns that, and one more fact. */
    CoverStructure.Fixed fixed(int fact) {
        return new CoverStructure.Fixed(
                List.of(begins, answers, mayAnswer, isCycle, fact), List.of(trigger, response), List.of());
    }

    /** Whether a move does not end a wait, unless its target does. */
    boolean continues(CoverMove move) {
        CoverSwitch change = move.change();
        return change == null ? !move.has(response) : change.marks().get(carries);
    }

    /** Whether a move is a step that is the trigger, in a mode where that counts. */
    boolean triggers(CoverGraph graph, int source, CoverMove move) {
        return move.has(trigger) && graph.holds(begins, source);
    }

    boolean answersItself(CoverGraph graph, int source, CoverMove move) {
        return move.has(response) && !graph.holds(isCycle, source);
    }

    boolean beginsIn(CoverGraph graph, int marking) {
        return trigger == CoverQuery.NONE && graph.holds(begins, marking);
    }
}
