package org.reachline.model.language.text;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.ReactionNames;
import org.reachline.model.SpreadVariable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/**
 * Resolves the paths and parameters of checked formulas that stand in one scope.
 *
 * @param outputs gives the value of an instance's condition output
 */
record Formulas(InstanceScope scope, BiFunction<InstanceScope, Name, Formula> outputs) {
    Formula flatten(Expression expression) {
        return flatten(expression, this::sum, this::output, this::spread);
    }

    /** A path alone means a place, unless {@code output} has a value for it. */
    static Formula flatten(
            Expression expression,
            Function<List<Operand>, Formula.Sum> sum,
            Function<Reference, Optional<Formula>> output,
            Function<Reference, Optional<SpreadVariable>> spread) {
        Function<Expression, Formula> inner = part -> flatten(part, sum, output, spread);
        return switch (expression) {
            case Expression.Not not -> new Formula.Not(inner.apply(not.operand()));
            case Expression.And and ->
                new Formula.And(and.parts().stream().map(inner).toList());
            case Expression.Or or ->
                new Formula.Or(or.parts().stream().map(inner).toList());
            case Expression.Marked(Reference path)
            when spread.apply(path).isPresent() ->
                inner.apply(new Expression.Comparison(
                        List.of(path), Formula.Relation.UNEQUAL, List.of(new Numeral(0, path.location()))));
            case Expression.Marked(Reference path) ->
                output.apply(path)
                        .orElseGet(() -> new Formula.Comparison(
                                        sum.apply(List.of(path)),
                                        Formula.Relation.AT_LEAST,
                                        new Formula.Sum(List.of(), 1))
                                .shared());
            case Expression.Comparison comparison -> {
                Formula.Comparison plain = new Formula.Comparison(
                        sum.apply(comparison.left()), comparison.relation(), sum.apply(comparison.right()));
                List<SpreadVariable> variables = comparison
                        .operands()
                        .flatMap(operand ->
                                operand instanceof Reference path ? spread.apply(path).stream() : Stream.empty())
                        .distinct()
                        .toList();
                Limit.ELEMENTS.check(
                        variables.stream()
                                .mapToLong(variable -> variable.values().size())
                                .reduce(1, LongMath::saturatedMultiply),
                        comparison.left().getFirst().location());
                yield variables.isEmpty() ? plain.shared() : SpreadVariable.resolve(plain, variables);
            }
        };
    }

    private Optional<SpreadVariable> spread(Reference path) {
        return scope.owner(path)
                .filter(owner ->
                        owner.block.places.names().contains(ReactionNames.READY) && owner.block.places.has(path.last()))
                .map(owner -> SpreadVariable.at(
                        owner.place(path.last()),
                        owner.block.places.values().stream()
                                .skip(owner.block.places.indexOf(path.last()))
                                .map(place -> place.name().text())
                                .toList()))
                .filter(variable -> !variable.values().isEmpty());
    }

    private Optional<Formula> output(Reference path) {
        return scope.owner(path)
                .filter(instance -> !instance.block.places.has(path.last()))
                .map(instance -> outputs.apply(instance, path.last()));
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
