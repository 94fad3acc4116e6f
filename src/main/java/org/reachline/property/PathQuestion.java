package org.reachline.property;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.StateFormula.Marking;

/**
 * An {@code E[through U goal]} that is simple enough to be answered without its set. There is a formula for each configuration.
 *
 * @param steps a state also meets the goal if it has an edge that fires one of these. Unless there are none, {@code through} always holds.
 * @param moves all steps, and some switches
 */
public record PathQuestion(List<Formula> through, List<Formula> goal, Fires steps, MoveFilter moves) {
    /** Returns nothing for other formulas. */
    static Optional<PathQuestion> of(StateFormula through, StateFormula goal, MoveFilter moves) {
        if (goal instanceof Marking(List<Formula> ends) && through instanceof Marking(List<Formula> allowed)) {
            return Optional.of(new PathQuestion(allowed, ends, noSteps(ends.size()), moves));
        }
        return switch (goal) {
            case StateFormula _ when !through.equals(StateFormula.truth()) -> Optional.empty();
            case Marking ends -> unguarded(ends, noSteps(ends.formulas().size()), moves);
            case Fires steps -> unguarded(StateFormula.in(steps.transitions().size(), _ -> false), steps, moves);
            case StateFormula.Not(StateFormula.And(List<StateFormula> unmet))
            when unmet.size() == 2
                    && StateFormula.not(unmet.getFirst()) instanceof Marking ends
                    && unmet.getLast() instanceof StateFormula.Not(Fires steps) -> unguarded(ends, steps, moves);
            default -> Optional.empty();
        };
    }

    public static Fires noSteps(int configurations) {
        return new Fires(Collections.nCopies(configurations, List.of()));
    }

    private static Optional<PathQuestion> unguarded(Marking ends, Fires steps, MoveFilter moves) {
        return Optional.of(new PathQuestion(
                Collections.nCopies(ends.formulas().size(), Formula.always()), ends.formulas(), steps, moves));
    }
}
