package org.reachline.proof.bottom;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.language.text.RequiredEvent;

/**
 * A mode as one net over the line's places. It has no names, and each time is replaced by its rank among the times on the same place. So modes that
 * differ only in how long things take are mostly equal. Immutable.
 *
 * @param tokens those that it declares
 * @param frozen holds wherever an urgent switch is open
 * @param required its required events
 * @param neverLate the transitions whose clocks never pass the end of their windows while they have their tokens
 * @param isFinite whether it is known to have finitely many states
 * @param timeDiverges whether time passes beyond all bounds in each run that fires only what is due
 */
public record FlatMode(
        Rules rules,
        List<Integer> tokens,
        List<Transition> transitions,
        TokenCondition frozen,
        List<Handshake> required,
        BitSet neverLate,
        boolean isFinite,
        boolean timeDiverges) {
    /** It is <i>kept</i> if each reachable step with one of the drivers has one of the reactions. */
    public record Handshake(List<Integer> drivers, List<Integer> reactions) {
        public static Handshake of(RequiredEvent event) {
            return new Handshake(event.drivers(), event.reactions());
        }
    }
}
