package org.reachline.property;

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

    /** Throws {@link org.reachline.platform.failure.NoVerdictException} if the states are too many for the budget. */
    public ListedFuture(Interpreter interpreter, State start, SearchBudget budget) {
        this.interpreter = interpreter;
        this.start = start;
        sets = new InterpretedSets(interpreter, List.of(start), budget, new SearchBudget(Long.MAX_VALUE));
    }

    public boolean satisfies(StateFormula formula, ClaimScope scope) {
        FormulaSets formulas =
                new FormulaSets(interpreter.model(), scope, new SetAlgebra(sets, lastSet::incrementAndGet));
        return sets.members(formulas.satisfying(formula), List.of(start)).get(0);
    }
}
