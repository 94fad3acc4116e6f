package org.reachline.property;

import java.util.Optional;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Judges one CTL formula. The trace of a false one follows the paths whose existence makes it false, and ends where the rest
 * of the reason is about one state or about all paths.
 */
public final class CtlCheck {
    private final FormulaSets formulas;
    private final SetAlgebra algebra;
    private final TraceBuilder trace;

    CtlCheck(FormulaSets formulas, TraceBuilder trace) {
        this.formulas = formulas;
        algebra = formulas.algebra;
        this.trace = trace;
    }

    Verdict judge(Claim.Holds claim) {
        StateFormula formula = claim.formula();
        if (claim.scope().isLocal()) {
            return judgeWhereEntered(formula, claim.scope());
        }
        if (holds(formula)) {
            return new Verdict(true, null, null);
        }
        return hasPath(formula, false)
                ? failure(() -> show(formula, false))
                : new Verdict(false, null, trace.build(() -> {}));
    }

    /** Steps lead to every state of a configuration from one in which it is entered, so {@code AG} needs no search. */
    private Verdict judgeWhereEntered(StateFormula formula, ClaimScope scope) {
        StateFormula forbidden = formula instanceof StateFormula.Not(StateFormula.ExistsUntil until)
                        && until.through().equals(StateFormula.truth())
                ? until.goal()
                : null;
        StateFormula broken = forbidden == null ? StateFormula.not(formula) : forbidden;
        int anywhere = forbidden == null
                ? formulas.satisfying(broken)
                : formulas.someSatisfying(ReachableSets.ALL, broken, algebra);
        if (formulas.isEmpty(anywhere)) {
            return new Verdict(true, null, null);
        }
        try (SetAlgebra own = algebra.scratch()) {
            if (forbidden != null) {
                int some = formulas.someSatisfying(formulas.judged(scope, own), forbidden, own);
                return own.isEmpty(some)
                        ? new Verdict(true, null, null)
                        : failure(() -> {
                            trace.reach(some);
                            show(forbidden, true);
                        });
            }
            int failing = own.intersection(anywhere, formulas.judged(scope, own));
            if (trace.beginIn(failing)) {
                return failure(() -> show(formula, false));
            }
            int entering = own.predecessors(failing, MoveFilter.SWITCHES);
            return own.isEmpty(entering)
                    ? new Verdict(true, null, null)
                    : failure(() -> {
                        trace.reach(entering);
                        trace.take(MoveFilter.SWITCHES, failing);
                        show(formula, false);
                    });
        }
    }

    private Verdict failure(Runnable pieces) {
        return trace.showing(new Verdict(false, null, null), pieces);
    }

    /** Whether it holds at the end of the trace. All states are reachable from the initial one, which spares a search. */
    private boolean holds(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                marking.formulas()
                        .get(trace.end().configuration())
                        .holds(trace.end().marking());
            case StateFormula.Not not -> !holds(not.operand());
            case StateFormula.And and -> and.operands().stream().allMatch(this::holds);
            case StateFormula.ExistsUntil until when reachesAll(until) -> holdsSomewhere(until.goal());
            default -> trace.endsIn(formulas.satisfying(formula));
        };
    }

    private boolean holdsSomewhere(StateFormula formula) {
        Optional<Boolean> known =
                algebra.sets instanceof ForwardSets sets ? sets.holdsSomewhere(formula) : Optional.empty();
        return known.orElseGet(() -> !algebra.isEmpty(formulas.someSatisfying(ReachableSets.ALL, formula, algebra)));
    }

    private boolean reachesAll(StateFormula.ExistsUntil until) {
        return trace.isEmpty() && !formulas.scope.isLocal() && until.through().equals(StateFormula.truth());
    }

    /** Goes on from a state in which the formula has this value. */
    private void show(StateFormula formula, boolean value) {
        if (!hasPath(formula, value)) {
            return;
        }
        switch (formula) {
            case StateFormula.Not not -> show(not.operand(), !value);
            case StateFormula.And and ->
                and.operands().stream()
                        .filter(operand -> hasPath(operand, value) && (value || !holds(operand)))
                        .findFirst()
                        .ifPresent(operand -> show(operand, value));
            case StateFormula.ExistsNext next -> {
                trace.take(formulas.moves, formulas.satisfying(next.operand()));
                show(next.operand(), true);
            }
            case StateFormula.ExistsUntil until -> {
                int goal = reachesAll(until)
                        ? formulas.someSatisfying(ReachableSets.ALL, until.goal(), algebra)
                        : formulas.satisfying(until.goal());
                trace.goTo(formulas.satisfying(until.through()), goal, formulas.moves);
                show(until.goal(), true);
            }
            case StateFormula.AllUntil until -> showFailure(until);
            default -> {}
        }
    }

    /** The goal does not come before a state outside {@code through} or one where the path may end, or never comes. */
    private void showFailure(StateFormula.AllUntil until) {
        int failing = formulas.failingFrom(trace, until);
        int ends = algebra.intersection(failing, formulas.endsOf(until));
        if (trace.endsIn(algebra.somePath(failing, ends, formulas.moves))) {
            trace.goTo(failing, ends, formulas.moves);
        } else if (formulas.scope.hasFairness()) {
            formulas.fairCycles().show(failing, trace);
        } else {
            trace.loop(failing, formulas.moves);
        }
    }

    /** Whether a path may be a part of the reason why a formula has this value. */
    public static boolean hasPath(StateFormula formula, boolean value) {
        return switch (formula) {
            case StateFormula.Marking _, StateFormula.Fires _, StateFormula.FiresUnless _, StateFormula.Deadlock _ ->
                false;
            case StateFormula.Not not -> hasPath(not.operand(), !value);
            case StateFormula.And and -> and.operands().stream().anyMatch(operand -> hasPath(operand, value));
            case StateFormula.ExistsNext _, StateFormula.ExistsUntil _ -> value;
            case StateFormula.AllUntil _ -> !value;
        };
    }
}
