package org.reachline.property;

import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.task.Verdict;

/**
 * Judges the claims of one property. A local property has one for each configuration, and all are answered from the same
 * searches, so it costs no more than a property of the whole graph. It is closed before its algebra.
 */
final class SharedCheck implements AutoCloseable {
    private final Claim shared;
    private final FormulaSets formulas;
    private final @Nullable ResponseCheck responses;

    SharedCheck(Model model, Claim claim, ReachableSets sets, SetAlgebra algebra) {
        shared = sharedPart(claim);
        formulas = new FormulaSets(model, shared.scope(), algebra);
        responses = shared instanceof Claim.LeadsTo leads ? new ResponseCheck(formulas, sets, leads) : null;
    }

    /** Returns what is equal for the claims that one check can judge. */
    static Claim sharedPart(Claim claim) {
        return switch (claim) {
            case Claim.Holds holds ->
                new Claim.Holds(holds.formula(), claim.scope().judgingAll());
            case Claim.LeadsTo leads ->
                new Claim.LeadsTo(
                        leads.trigger(),
                        leads.response(),
                        Claim.LeadsTo.NO_LEAST,
                        Claim.LeadsTo.NO_LIMIT,
                        claim.scope().judgingAll());
            default -> claim;
        };
    }

    /** Formulas are known by their identity, so the shared ones stand for the claim's. */
    Verdict judge(Claim claim, TraceBuilder trace) {
        if (responses != null && shared instanceof Claim.LeadsTo sides && claim instanceof Claim.LeadsTo own) {
            return responses.judge(
                    new Claim.LeadsTo(sides.trigger(), sides.response(), own.least(), own.limit(), own.scope()), trace);
        }
        return new CtlCheck(formulas, trace).judge(new Claim.Holds(((Claim.Holds) shared).formula(), claim.scope()));
    }

    @Override
    public void close() {
        if (responses != null) {
            responses.close();
        }
    }
}
