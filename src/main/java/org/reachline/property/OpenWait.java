package org.reachline.property;

import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;

/** Times the oldest open wait of one {@code leads to ... within} along a run, move by move. Not thread-safe. */
public final class OpenWait {
    private final Claim.LeadsTo claim;
    private final WaitMoves moves;
    private boolean open;
    private long waited;
    private boolean late;

    private OpenWait(Model model, Claim.LeadsTo claim) {
        this.claim = claim;
        moves = WaitMoves.of(model, claim);
    }

    /** Is empty for any other claim, and if a side speaks of the future. */
    public static Optional<OpenWait> of(Model model, Claim claim) {
        return claim instanceof Claim.LeadsTo leads
                        && leads.limit() != Claim.LeadsTo.NO_LIMIT
                        && Stream.of(leads.trigger(), leads.response())
                                .allMatch(side -> side instanceof StateFormula.Marking
                                        || side instanceof StateFormula.Fires
                                        || side instanceof StateFormula.FiresUnless)
                ? Optional.of(new OpenWait(model, leads))
                : Optional.empty();
    }

    /** Begins a new run. */
    public void start(State initial) {
        open = false;
        late = false;
        arrive(initial, false);
    }

    /** Takes the move that leads from the last state, which is in some configuration, to the next. */
    public void follow(int configuration, Move move, State next) {
        waited += move.delay();
        late = open && waited > claim.limit();
        open &= moves.moves().takes(configuration, move);
        arrive(next, moves.beginning() != null && moves.beginning().takes(configuration, move));
    }

    /** Whether a wait had lasted too long by the time of the last move. */
    public boolean isLate() {
        return late;
    }

    private void arrive(State state, boolean byTrigger) {
        if (!open && (byTrigger || (claim.scope().judges(state.configuration()) && holds(claim.trigger(), state)))) {
            open = true;
            waited = 0;
        }
        open &= claim.endingStates().filter(ending -> holds(ending, state)).isEmpty();
    }

    private static boolean holds(StateFormula side, State state) {
        return side instanceof StateFormula.Marking marking
                && marking.formulas().get(state.configuration()).holds(state.marking());
    }
}
