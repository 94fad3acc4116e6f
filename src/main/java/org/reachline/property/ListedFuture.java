package org.reachline.property;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.reachline.model.ClaimScope;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/** All states that can follow one state, which settle every formula in it. Not thread-safe. */
public final class ListedFuture {
    private final Interpreter interpreter;
    private final State start;
    private final InterpretedSets sets;
    private final AtomicInteger lastSet = new AtomicInteger();
    private final IdentityHashMap<ClaimScope, FormulaSets> byScope = new IdentityHashMap<>();

    /** Throws {@link org.reachline.platform.failure.NoVerdictException} if the states are too many for the budget. */
    public ListedFuture(Interpreter interpreter, State start, SearchBudget budget) {
        this.interpreter = interpreter;
        this.start = start;
        sets = new InterpretedSets(interpreter, List.of(start), budget, new SearchBudget(Long.MAX_VALUE));
    }

    public boolean satisfies(StateFormula formula, ClaimScope scope) {
        return satisfies(start, formula, scope);
    }

    public boolean lists(State state) {
        return sets.lists(state);
    }

    /** Takes a state that it {@link #lists}. A formula is worked out once for all of them. */
    public boolean satisfies(State state, StateFormula formula, ClaimScope scope) {
        FormulaSets formulas = byScope.computeIfAbsent(
                scope,
                _ -> new FormulaSets(interpreter.model(), scope, new SetAlgebra(sets, lastSet::incrementAndGet)));
        return sets.members(formulas.satisfying(formula), List.of(state)).get(0);
    }
}
