package org.reachline.property;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.reachline.model.StateFormula;

/** Judges {@code A[p U q]} in some states as a wait for q, where the sets can follow that forwards. */
final class ForwardUntils {
    private final FormulaSets formulas;
    private final IdentityHashMap<StateFormula, Map<Integer, OptionalInt>> answers = new IdentityHashMap<>();
    private final IdentityHashMap<StateFormula, Integer> failing = new IdentityHashMap<>();

    ForwardUntils(FormulaSets formulas) {
        this.formulas = formulas;
    }

    /** Returns some of the asked states in which an until fails, which are none only if it holds in all; or nothing if it cannot tell. */
    OptionalInt someFailing(int asked, StateFormula.AllUntil until) {
        return answers.computeIfAbsent(until, _ -> new HashMap<>()).computeIfAbsent(asked, _ -> follow(asked, until));
    }

    /** Returns the states of the latest path that was found to fail an until. */
    Optional<Integer> knownFailing(StateFormula.AllUntil until) {
        return Optional.ofNullable(failing.get(until));
    }

    private OptionalInt follow(int asked, StateFormula.AllUntil until) {
        SetAlgebra algebra = formulas.algebra;
        if (!(algebra.sets instanceof ForwardSets sets
                && !formulas.scope.progressing()
                && StateFormula.not(until.goal()) instanceof StateFormula.Marking unmet)) {
            return OptionalInt.empty();
        }
        try (ForwardSets.Waits waits =
                sets.follow(asked, null, unmet.formulas(), formulas.moves).orElse(null)) {
            if (waits == null) {
                return OptionalInt.empty();
            }
            // Unlike a response, an until also fails on a path that only switches.
            int mayIdle = formulas.withoutFairSteps(algebra.where(unmet));
            int idle = algebra.define(set -> sets.computeEndlessSwitches(set, mayIdle, formulas.moves));
            int ends = algebra.union(formulas.endsOf(until), idle);
            int path = algebra.define(set -> waits.computeLasting(set, ends, formulas.scope));
            if (algebra.isEmpty(path)) {
                return OptionalInt.of(path);
            }
            int fails = formulas.complement(formulas.allUntil(until, formulas.complement(path)));
            failing.put(until, fails);
            return algebra.meet(asked, fails)
                    ? OptionalInt.of(algebra.intersection(asked, fails))
                    : OptionalInt.empty();
        }
    }
}
