package org.reachline.model.language.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.reachline.model.Formula;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/** Resolves the paths and parameters of checked formulas that stand in one scope. */
record Formulas(InstanceScope scope) {
    Formula flatten(Expression expression) {
        return flatten(expression, this::sum);
    }

    static Formula flatten(Expression expression, Function<List<Operand>, Formula.Sum> sum) {
        return switch (expression) {
            case Expression.Not not -> new Formula.Not(flatten(not.operand(), sum));
            case Expression.And and ->
                new Formula.And(
                        and.parts().stream().map(part -> flatten(part, sum)).toList());
            case Expression.Or or ->
                new Formula.Or(
                        or.parts().stream().map(part -> flatten(part, sum)).toList());
            case Expression.Marked marked ->
                new Formula.Comparison(
                        sum.apply(List.of(marked.place())), Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), 1));
            case Expression.Comparison comparison ->
                new Formula.Comparison(
                        sum.apply(comparison.left()), comparison.relation(), sum.apply(comparison.right()));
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
