package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.states.markings.PartialFormulas;

/** Tells in which configuration the trace of a claim ends, from its last piece or else from what the claim seeks. */
final class TraceEnd {
    private TraceEnd() {}

    /** Takes a verdict in the model's terms, whose trace stays within some configurations. Returns nothing if it cannot tell. */
    static Optional<Integer> of(Model model, Claim claim, Verdict verdict, List<Integer> within) {
        Verdict.Trace trace = verdict.trace();
        if (trace == null) {
            return Optional.empty();
        }
        if (trace.path() == Witness.Path.WHOLE) {
            return Optional.of(after(trace, model));
        }
        return sought(claim)
                .map(goal -> within.stream()
                        .filter(index -> mayHold(goal.formulas().get(index)))
                        .limit(2)
                        .toList())
                .filter(possible -> possible.size() == 1)
                .map(List::getFirst);
    }

    /** Whether its form leaves open that some marking satisfies it. */
    static boolean mayHold(Formula formula) {
        return !PartialFormulas.NEVER.equals(
                PartialFormulas.fill(formula, Map.of(), _ -> false).formula());
    }

    private static int after(Verdict.Trace trace, Model model) {
        for (Move move : trace.moves().reversed()) {
            if (move instanceof Move.Reconfigure change) {
                return model.switches().get(change.switchIndex()).target();
            }
        }
        return trace.entry();
    }

    /** Returns the markings in which the trace of a query or of an {@code AG} ends. */
    private static Optional<StateFormula.Marking> sought(Claim claim) {
        StateFormula goal = switch (claim) {
            case Claim.Count count -> count.formula();
            case Claim.Holds holds
            when holds.formula() instanceof StateFormula.Not(StateFormula.ExistsUntil until) -> until.goal();
            default -> null;
        };
        return goal instanceof StateFormula.Marking markings ? Optional.of(markings) : Optional.empty();
    }
}
