package org.reachline.property;

import static com.google.common.base.Preconditions.checkState;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Follows the waits of a {@code leads to} forwards. That settles a claim that holds. For any other it tells a {@link
 * ResponseCheck} which states matter, and these are often very few.
 */
final class ForwardResponse implements AutoCloseable {
    private final FormulaSets formulas;
    private final ReachableSets sets;
    private final Claim.LeadsTo shared;
    private final ForwardSets.Waits waits;

    private ForwardResponse(FormulaSets formulas, ReachableSets sets, Claim.LeadsTo shared, ForwardSets.Waits waits) {
        this.formulas = formulas;
        this.sets = sets;
        this.shared = shared;
        this.waits = waits;
    }

    /** Returns nothing if the sets cannot follow these waits. */
    static Optional<ForwardResponse> of(FormulaSets formulas, ReachableSets sets, Claim.LeadsTo shared) {
        boolean awaitsStep = shared.response() instanceof StateFormula.Fires;
        if (!(sets instanceof ForwardSets forward)
                || !(awaitsStep || shared.response() instanceof StateFormula.Marking)) {
            return Optional.empty();
        }
        List<Formula> waiting = awaitsStep
                ? Collections.nCopies(formulas.model.configurations().size(), Formula.always())
                : ((StateFormula.Marking) StateFormula.not(shared.response())).formulas();
        WaitMoves wait = WaitMoves.of(formulas.model, shared);
        int starts = wait.beginning() == null ? formulas.satisfying(shared.trigger()) : formulas.states;
        return forward.follow(starts, wait.beginning(), waiting, wait.moves())
                .map(waits -> new ForwardResponse(formulas, sets, shared, waits));
    }

    /** Returns the verdict on a claim of this property, unless it asks for more than the worst of all waits. */
    Optional<Verdict> judge(Claim.LeadsTo claim, TraceBuilder trace) {
        if (claim.least() != Claim.LeadsTo.NO_LEAST
                || !claim.scope().equals(shared.scope())
                || (waits.mayLast() && formulas.scope.hasFairness())) {
            return Optional.empty();
        }
        if (!waits.mayLast() && waits.longest() <= claim.limit()) {
            return Optional.of(new Verdict(true, BigInteger.valueOf(waits.longest()), null));
        }
        Verdict failure = new Verdict(false, waits.mayLast() ? null : BigInteger.valueOf(waits.longest()), null);
        return Optional.of(trace.showing(failure, () -> {
            int worst = formulas.algebra.define(waits::computeWorst);
            try (ResponseCheck check = new ResponseCheck(formulas, sets, shared, worst, !waits.mayLast())) {
                checkState(!check.judge(claim, trace).holds(), "the worst wait does not fail");
            }
        }));
    }

    /** Returns a check for any claim of this property. */
    ResponseCheck checkOfAll() {
        return waits.mayLast()
                ? new ResponseCheck(formulas, sets, shared)
                : new ResponseCheck(formulas, sets, shared, formulas.algebra.define(waits::computeAll), true);
    }

    @Override
    public void close() {
        waits.close();
    }
}
