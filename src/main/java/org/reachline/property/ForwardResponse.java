package org.reachline.property;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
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
    private final Claim.LeadsTo shared;
    private final ForwardSets.Waits waits;

    private ForwardResponse(FormulaSets formulas, Claim.LeadsTo shared, ForwardSets.Waits waits) {
        this.formulas = formulas;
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
                .map(waits -> new ForwardResponse(formulas, shared, waits));
    }

    /** Returns the verdict on a claim of this property, if the waits show that it holds. */
    Optional<Verdict> proof(Claim.LeadsTo claim) {
        return asksOnlyTheWorst(claim) && !waits.mayLast() && waits.longest() <= claim.limit()
                ? Optional.of(new Verdict(true, BigInteger.valueOf(waits.longest()), null))
                : Optional.empty();
    }

    /** Returns the property with a response that also holds in all states which cannot change a verdict on a claim like this. */
    Claim.LeadsTo narrowed(Claim.LeadsTo claim) {
        boolean worstDecides = asksOnlyTheWorst(claim) && !(waits.mayLast() && formulas.scope.hasFairness());
        if (!(shared.response() instanceof StateFormula.Marking marking) || (!worstDecides && waits.mayLast())) {
            return shared;
        }
        IntConsumer mattering = worstDecides ? waits::computeWorst : waits::computeAll;
        StateFormula response = new StateFormula.Marking(marking.formulas());
        formulas.assume(response, formulas.complement(formulas.algebra.define(mattering)));
        return new Claim.LeadsTo(shared.trigger(), response, shared.least(), shared.limit(), shared.scope());
    }

    private boolean asksOnlyTheWorst(Claim.LeadsTo claim) {
        return claim.least() == Claim.LeadsTo.NO_LEAST && claim.scope().equals(shared.scope());
    }

    @Override
    public void close() {
        waits.close();
    }
}
