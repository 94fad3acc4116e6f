package org.reachline.property;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;

/**
 * Gives formulas their sets within a scope, each once. For a local scope, the sets hold only states of the configurations that
 * have the property, and paths take no switches. The sets last as long as the algebra.
 */
final class FormulaSets {
    final Model model;
    final ClaimScope scope;
    final SetAlgebra algebra;

    /** All states of the scope. */
    final int states;

    /** What the paths of a formula take. */
    final MoveFilter moves;

    private final ForwardUntils forward = new ForwardUntils(this);
    private final IdentityHashMap<StateFormula, Integer> satisfying = new IdentityHashMap<>();
    private final Map<Integer, Boolean> empty = new HashMap<>();

    FormulaSets(Model model, ClaimScope scope, SetAlgebra algebra) {
        this.model = model;
        this.scope = scope;
        this.algebra = algebra;
        int configurations = model.configurations().size();
        states = IntStream.range(0, configurations).allMatch(scope::covers)
                ? ReachableSets.ALL
                : algebra.where(StateFormula.in(configurations, scope::covers));
        moves = scope.isLocal() ? MoveFilter.stepsOf(model) : MoveFilter.ALL;
    }

    int satisfying(StateFormula formula) {
        Integer known = satisfying.get(formula);
        if (known == null) {
            known = evaluate(formula);
            satisfying.put(formula, known);
        }
        return known;
    }

    /** Returns the states in which a wait for a response goes on. */
    int lackingResponse(Claim.LeadsTo claim) {
        return claim.endingStates()
                .map(ending -> complement(satisfying(ending)))
                .orElse(states);
    }

    /** Returns some of a set's states that satisfy a formula, if any do. One state in which a formula about paths fails is found sooner than all. */
    int someSatisfying(int among, StateFormula formula, SetAlgebra maker) {
        List<StateFormula> parts =
                formula instanceof StateFormula.And and && and.operands().size() == 2
                        ? and.operands()
                        : List.of(formula);
        OptionalInt some = OptionalInt.empty();
        if (parts.getLast() instanceof StateFormula.Not(StateFormula denied)
                && !satisfying.containsKey(formula)
                && algebra.sets instanceof ForwardSets) {
            int asked = maker.intersection(among, parts.size() == 1 ? states : satisfying(parts.getFirst()));
            if (denied instanceof StateFormula.ExistsUntil until) {
                some = algebra.someStranded(asked, until.through(), until.goal(), moves);
            } else if (denied instanceof StateFormula.AllUntil until) {
                some = forward.someFailing(asked, until);
            }
        }
        return some.orElseGet(() ->
                isEmpty(satisfying(formula)) ? satisfying(formula) : maker.intersection(among, satisfying(formula)));
    }

    /** Returns states without an until, within which a path fails it from the end of a trace, where it does not hold. */
    int failingFrom(TraceBuilder trace, StateFormula.AllUntil until) {
        return forward.knownFailing(until).stream()
                .filter(trace::endsIn)
                .findAny()
                .orElseGet(() -> complement(satisfying(until)));
    }

    private int evaluate(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking marking -> algebra.intersection(states, algebra.where(marking));
            case StateFormula.Fires fires -> algebra.firing(fires.onlyIn(scope::covers));
            case StateFormula.FiresUnless either ->
                algebra.union(satisfying(either.steps()), satisfying(either.excuse()));
            case StateFormula.Deadlock _ -> withoutMoves();
            case StateFormula.Not not -> complement(satisfying(not.operand()));
            case StateFormula.And and -> {
                int common = states;
                for (StateFormula operand : and.operands()) {
                    common = operand instanceof StateFormula.Not(StateFormula excluded)
                            ? algebra.difference(common, satisfyingAmong(common, excluded))
                            : algebra.intersection(common, satisfyingAmong(common, operand));
                }
                yield common;
            }
            case StateFormula.ExistsNext next -> algebra.predecessors(satisfying(next.operand()), moves);
            case StateFormula.ExistsUntil until when holdsByExits(until) -> states;
            case StateFormula.ExistsUntil until ->
                algebra.somePath(satisfying(until.through()), satisfying(until.goal()), moves);
            case StateFormula.AllUntil until -> allUntil(until, satisfying(until.goal()));
        };
    }

    /** A goal that is met beyond an exit has the form "some markings or more". The rest, which may be dear, is then seldom needed. */
    private boolean holdsByExits(StateFormula.ExistsUntil until) {
        return !scope.isLocal()
                && until.through().equals(StateFormula.truth())
                && until.goal() instanceof StateFormula.Not(StateFormula.And(List<StateFormula> unmet))
                && unmet.stream()
                        .anyMatch(part -> StateFormula.not(part) instanceof StateFormula.Marking met
                                && algebra.allLeaveThrough(met));
    }

    /** Returns a set that has the same of some states as the formula's. A search with a guard needs only the cone of those. */
    private int satisfyingAmong(int asked, StateFormula formula) {
        if (formula instanceof StateFormula.AllUntil all
                && forward.someFailing(asked, all).stream().anyMatch(this::isEmpty)) {
            return asked;
        }
        if (asked == states
                || !(formula instanceof StateFormula.ExistsUntil until)
                || until.through().equals(StateFormula.truth())) {
            return satisfying(formula);
        }
        if (algebra.surelyLead(asked, until.through(), until.goal(), moves)) {
            return asked;
        }
        int goal = satisfying(until.goal());
        int through = satisfying(until.through());
        int cone = algebra.cone(asked, null, algebra.difference(through, goal), moves);
        return algebra.somePath(algebra.intersection(cone, through), algebra.intersection(cone, goal), moves);
    }

    /** Fairness only leaves paths out, so it is looked at only where some path fails. */
    int allUntil(StateFormula.AllUntil until, int goal) {
        int going = algebra.difference(satisfying(until.through()), withoutNeedToMove());
        int sure = algebra.everyPath(going, goal, moves);
        if (!scope.hasFairness()) {
            return sure;
        }
        return complement(fairCycles().lasting(complement(sure), endsOf(until)));
    }

    /** Returns the states in which a path that has not met the goal has failed. */
    int endsOf(StateFormula.AllUntil until) {
        return algebra.union(complement(satisfying(until.through())), withoutFairSteps(withoutNeedToMove()));
    }

    private int withoutNeedToMove() {
        return moves.equals(MoveFilter.ALL) ? algebra.atRest() : algebra.union(algebra.atRest(), withoutMoves());
    }

    private int withoutMoves() {
        return complement(algebra.predecessors(states, moves));
    }

    /** Returns the states of a set in which no {@code fair} transition can fire. */
    int withoutFairSteps(int set) {
        return scope.fair().isEmpty()
                ? set
                : algebra.difference(set, algebra.firing(StateFormula.Fires.anyOf(scope.fair())));
    }

    /** Returns the cycles that fairness leaves. */
    Cycles fairCycles() {
        boolean mayIdle = scope.progressing() && !model.switches().isEmpty();
        return new Cycles(
                model,
                algebra,
                states,
                moves,
                mayIdle ? MoveFilter.Delay.BEFORE_SWITCHES : MoveFilter.Delay.ANY,
                scope);
    }

    int complement(int set) {
        return algebra.difference(states, set);
    }

    /** Remembers the answer, which the claims of one property share. */
    boolean isEmpty(int set) {
        return empty.computeIfAbsent(set, algebra::isEmpty);
    }

    /** Returns a set that has, of this scope's states, those that one claim is about. */
    int judged(ClaimScope own, SetAlgebra maker) {
        return own.presence().contains(ClaimScope.Presence.SHARED)
                ? maker.where(StateFormula.in(model.configurations().size(), own::judges))
                : ReachableSets.ALL;
    }
}
