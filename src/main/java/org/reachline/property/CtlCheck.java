package org.reachline.property;

import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Judges one CTL formula in the initial state. The trace of a false one follows the paths whose existence makes it
 * false, and ends where the rest of the reason is about one state or about all paths.
 */
public final class CtlCheck {
    private final SetAlgebra algebra;
    private final ReachableSets sets;
    private final TraceBuilder trace;

    CtlCheck(SetAlgebra algebra, ReachableSets sets, TraceBuilder trace) {
        this.algebra = algebra;
        this.sets = sets;
        this.trace = trace;
    }

    Verdict judge(StateFormula formula) {
        if (holds(formula)) {
            return new Verdict(true, null, null);
        }
        return hasPath(formula, false)
                ? trace.showing(false, null, () -> show(formula, false))
                : new Verdict(false, null, trace.build(() -> {}));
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
            case StateFormula.ExistsUntil until
            when trace.isEmpty() && until.through().equals(StateFormula.truth()) ->
                !sets.isEmpty(algebra.satisfying(until.goal()));
            default -> trace.endsIn(algebra.satisfying(formula));
        };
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
                trace.stepInto(algebra.satisfying(next.operand()));
                show(next.operand(), true);
            }
            case StateFormula.ExistsUntil until -> {
                trace.goTo(algebra.satisfying(until.through()), algebra.satisfying(until.goal()));
                show(until.goal(), true);
            }
            case StateFormula.AllUntil until -> showFailure(until);
            default -> {}
        }
    }

    /** The goal does not come before a state outside {@code through} or at rest, or never comes. */
    private void showFailure(StateFormula.AllUntil until) {
        int failing = algebra.complement(algebra.satisfying(until));
        int going = algebra.difference(algebra.satisfying(until.through()), algebra.atRest());
        int ends = algebra.difference(failing, going);
        if (trace.endsIn(algebra.somePath(failing, ends))) {
            trace.goTo(failing, ends);
        } else {
            trace.loop(() -> trace.stepInto(failing));
        }
    }

    /** Whether a path may be a part of the reason why a formula has this value. */
    public static boolean hasPath(StateFormula formula, boolean value) {
        return switch (formula) {
            case StateFormula.Marking _, StateFormula.Fires _, StateFormula.Deadlock _ -> false;
            case StateFormula.Not not -> hasPath(not.operand(), !value);
            case StateFormula.And and -> and.operands().stream().anyMatch(operand -> hasPath(operand, value));
            case StateFormula.ExistsNext _, StateFormula.ExistsUntil _ -> value;
            case StateFormula.AllUntil _ -> !value;
        };
    }
}
