package org.reachline.property;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import java.math.BigInteger;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Judges the claims of one property. A local property has one for each configuration, and all are answered from the same
 * searches, so it costs no more than a property of the whole graph. It is closed before its algebra.
 */
final class SharedCheck implements AutoCloseable {
    private final Claim shared;
    private final ReachableSets sets;
    private final ModuleProofs.Prover prover;
    private final Supplier<FormulaSets> formulas;
    private @Nullable ResponseCheck responses;

    /** It makes no sets until it is asked. */
    SharedCheck(Model model, Claim claim, ReachableSets sets, SetAlgebra algebra, ModuleProofs proofs) {
        this.sets = sets;
        shared = sharedPart(claim);
        prover = proofs.proverOf(shared);
        formulas = Suppliers.memoize(() -> new FormulaSets(model, shared.scope(), algebra));
    }

    /** Returns what is equal for the claims that one check can judge. */
    static Claim sharedPart(Claim claim) {
        return switch (claim) {
            case Claim.Holds holds ->
                new Claim.Holds(holds.formula(), holds.premise(), claim.scope().judgingAll());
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

    Verdict judge(Claim claim, TraceBuilder trace) {
        Verdict verdict = prover.judge(claim, formulas().algebra, trace, () -> decide(claim, trace));
        // A failure, or a wait that takes time, has already shown that the premise can hold.
        boolean mayBeVacuous =
                verdict.holds() && BigInteger.ZERO.equals(requireNonNullElse(verdict.value(), BigInteger.ZERO));
        return mayBeVacuous && !hasPremise(claim.scope()) ? verdict.asVacuous() : verdict;
    }

    private boolean hasPremise(ClaimScope scope) {
        StateFormula premise =
                shared instanceof Claim.LeadsTo leads ? leads.trigger() : ((Claim.Holds) shared).premise();
        if (premise.equals(StateFormula.truth())) {
            return true;
        }
        try (SetAlgebra own = formulas().algebra.scratch()) {
            return !own.isEmpty(
                    own.intersection(formulas().satisfying(premise), formulas().judged(scope, own)));
        }
    }

    FormulaSets formulas() {
        return formulas.get();
    }

    /** Formulas are known by their identity, so the shared ones stand for the claim's. */
    private Verdict decide(Claim claim, TraceBuilder trace) {
        if (shared instanceof Claim.LeadsTo sides && claim instanceof Claim.LeadsTo own) {
            Claim.LeadsTo asked =
                    new Claim.LeadsTo(sides.trigger(), sides.response(), own.least(), own.limit(), own.scope());
            if (responses == null) {
                Optional<Verdict> verdict = ForwardResponse.judge(formulas(), sets, asked, trace);
                if (verdict.isPresent()) {
                    return verdict.orElseThrow();
                }
                Claim.LeadsTo limited =
                        new Claim.LeadsTo(sides.trigger(), sides.response(), sides.least(), own.limit(), sides.scope());
                responses = new ResponseCheck(formulas(), sets, limited);
            }
            return responses.judge(asked, trace);
        }
        return new CtlCheck(formulas(), trace).judge(new Claim.Holds(((Claim.Holds) shared).formula(), claim.scope()));
    }

    @Override
    public void close() {
        if (responses != null) {
            responses.close();
        }
    }
}
