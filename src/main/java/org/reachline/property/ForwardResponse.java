package org.reachline.property;

import static com.google.common.base.Preconditions.checkState;
import static org.reachline.property.ReachableSets.Stays.TOO_LONG;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Judges one claim of a {@code leads to} by following its waits forwards. For the trace of a failure, it gives a {@link
 * ResponseCheck} the few states of one wait that fails.
 */
record ForwardResponse(
        FormulaSets formulas, ReachableSets sets, Claim.LeadsTo claim, Trigger trigger, ForwardSets.Waits waits) {
    /** Returns nothing if the sets cannot follow these waits, or cannot tell whether fairness ends them. */
    static Optional<Verdict> judge(FormulaSets formulas, ReachableSets sets, Claim.LeadsTo claim, TraceBuilder trace) {
        StateFormula ending = claim.endingStates().orElse(null);
        if (!(sets instanceof ForwardSets forward) || !(ending == null || ending instanceof StateFormula.Marking)) {
            return Optional.empty();
        }
        List<Formula> waiting = ending == null
                ? Collections.nCopies(formulas.model.configurations().size(), Formula.always())
                : ((StateFormula.Marking) StateFormula.not(ending)).formulas();
        try (Trigger trigger = new Trigger(formulas, claim);
                ForwardSets.Waits waits = trigger.follow(forward, waiting).orElse(null)) {
            return waits == null
                    ? Optional.empty()
                    : new ForwardResponse(formulas, sets, claim, trigger, waits).judge(trace);
        }
    }

    private Optional<Verdict> judge(TraceBuilder trace) {
        long least =
                claim.least() == Claim.LeadsTo.NO_LEAST ? TOO_LONG : trigger.isAnsweredAtOnce() ? 0 : waits.shortest();
        BigInteger shortest = least == TOO_LONG ? null : BigInteger.valueOf(least);
        BigInteger longest = waits.mayLast() ? null : BigInteger.valueOf(waits.longest());
        Verdict failure = new Verdict(false, longest, shortest, null);
        boolean late = waits.mayLast() || waits.longest() > claim.limit();
        if (waits.mayLast() && formulas.scope.hasFairness()) {
            late = claim.limit() != Claim.LeadsTo.NO_LIMIT;
            int ends = formulas.withoutFairSteps(formulas.algebra.atRest());
            int lasting = formulas.algebra.define(set -> waits.computeLasting(set, ends, formulas.scope));
            if (!sets.isEmpty(lasting)) {
                try (ResponseCheck check = checkAmong(lasting)) {
                    if (check.mayGoUnanswered(trigger)) {
                        return Optional.of(trace.showing(failure, () -> showLate(check, trace)));
                    }
                }
                // A trace shows a fair path if there is one.
                return late ? Optional.of(showingLate(failure, () -> ReachableSets.ALL, trace)) : Optional.empty();
            }
        }
        if (late) {
            return Optional.of(showingLate(failure, () -> formulas.algebra.define(waits::computeWorst), trace));
        }
        return Optional.of(
                least < claim.least()
                        ? trace.showing(failure, () -> showEarly(least, trace))
                        : new Verdict(true, longest, shortest, null));
    }

    private Verdict showingLate(Verdict failure, IntSupplier states, TraceBuilder trace) {
        return trace.showing(failure, () -> {
            try (ResponseCheck check = checkAmong(states.getAsInt())) {
                showLate(check, trace);
            }
        });
    }

    private ResponseCheck checkAmong(int states) {
        return new ResponseCheck(formulas, sets, claim, states, !waits.mayLast());
    }

    private void showLate(ResponseCheck check, TraceBuilder trace) {
        Claim.LeadsTo limited = new Claim.LeadsTo(
                claim.trigger(), claim.response(), Claim.LeadsTo.NO_LEAST, claim.limit(), claim.scope());
        checkState(!check.judge(limited, trace).holds(), "the worst wait does not fail");
    }

    private void showEarly(long time, TraceBuilder trace) {
        if (trigger.isAnsweredAtOnce()) {
            trigger.showAnswerAtOnce(trace);
            return;
        }
        int waiting = formulas.lackingResponse(claim);
        try (ReachableSets.Stays stays = waits.quickest()) {
            WaitTimes times = new WaitTimes(
                    sets,
                    stays,
                    false,
                    waiting,
                    WaitMoves.of(formulas.model, claim).moves());
            trigger.show(times.meeting(time, trigger, formulas.algebra), trace);
            times.show(time, trace);
        }
    }
}
