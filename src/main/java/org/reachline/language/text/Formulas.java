package org.reachline.language.text;

import java.util.ArrayList;
import java.util.List;
import org.reachline.language.syntax.Expression;
import org.reachline.language.syntax.Operand;
import org.reachline.language.syntax.Reference;
import org.reachline.model.Formula;

/** Resolves the paths and parameters of checked formulas that stand in one scope. */
record Formulas(Scope scope) {
    Formula flatten(Expression expression) {
        return switch (expression) {
            case Expression.Not not -> new Formula.Not(flatten(not.operand()));
            case Expression.And and ->
                new Formula.And(and.parts().stream().map(this::flatten).toList());
            case Expression.Or or ->
                new Formula.Or(or.parts().stream().map(this::flatten).toList());
            case Expression.Marked marked ->
                new Formula.Comparison(
                        sum(List.of(marked.place())), Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), 1));
            case Expression.Comparison comparison ->
                new Formula.Comparison(sum(comparison.left()), comparison.relation(), sum(comparison.right()));
        };
    }

    private Formula.Sum sum(List<Operand> operands) {
        List<Integer> places = new ArrayList<>();
        long constant = 0;
        for (Operand operand : operands) {
            if (operand instanceof Reference path && (!path.isLocal() || scope.block.places.has(path.first()))) {
                places.add(scope.place(path));
            } else {
                constant += scope.value(operand);
            }
        }
        return new Formula.Sum(List.copyOf(places), constant);
    }
}
