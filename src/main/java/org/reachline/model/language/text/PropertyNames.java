package org.reachline.model.language.text;

import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.PropertyExpression.Operator;
import org.reachline.model.language.syntax.Reference;

/** What the names in a property mean where it stands, and the claim that it makes of them. */
interface PropertyNames {
    StateFormula atom(Expression test);

    StateFormula in(Name configuration);

    StateFormula live(Reference path);

    default StateFormula deadlock(PropertyExpression.Deadlock written) {
        return new StateFormula.Deadlock();
    }

    /** Returns the transitions behind a path that is a whole side of a {@code leads to}, unless it speaks of states. */
    Optional<StateFormula.Fires> steps(Reference path);

    /**
     * The formulas of a property.
     *
     * @param premise as {@link Claim.Holds} has it
     * @param response null unless it is a {@code leads to}
     */
    record Sides(
            StateFormula first,
            StateFormula premise,
            @Nullable StateFormula response,
            Property.@Nullable Excused excused) {
        Claim claim(Declaration.Property declared, ToIntFunction<Operand> numbers, ClaimScope scope) {
            if (response == null) {
                return new Claim.Holds(first, premise, scope.bearingOn(first));
            }
            requireStepBeforeLeast(declared, first instanceof StateFormula.Fires);
            Operand least = declared.least();
            Operand limit = declared.limit();
            return new Claim.LeadsTo(
                    first,
                    response,
                    least == null ? Claim.LeadsTo.NO_LEAST : numbers.applyAsInt(least),
                    limit == null ? Claim.LeadsTo.NO_LIMIT : numbers.applyAsInt(limit),
                    scope);
        }
    }

    static void requireStepBeforeLeast(Declaration.Property declared, boolean beginsWithStep) {
        Operand least = declared.least();
        if (least != null && !beginsWithStep) {
            throw new ModelException(
                    least.location(),
                    "'after' counts from a step, so a transition or an event output must stand before 'leads to'");
        }
    }

    default Sides sides(Declaration.Property declared) {
        PropertyExpression response = declared.response();
        if (response == null) {
            return new Sides(resolve(declared.formula()), premise(declared.formula()), null, null);
        }
        StateFormula trigger = side(declared.formula());
        StateFormula wanted = side(response.withoutExcuse());
        Property.Excused excused = response.excuse()
                .map(excuse -> new Property.Excused(wanted, (StateFormula.Marking) resolve(excuse)))
                .orElse(null);
        return new Sides(trigger, StateFormula.truth(), excused == null ? wanted : excused.either(), excused);
    }

    private StateFormula premise(PropertyExpression formula) {
        return formula instanceof PropertyExpression.Applied always
                        && always.operator() == Operator.AG
                        && always.parts().getFirst() instanceof PropertyExpression.Applied inner
                        && inner.operator() == Operator.IMPLIES
                ? resolve(inner.parts().getFirst())
                : StateFormula.truth();
    }

    default StateFormula side(PropertyExpression side) {
        return side.lonePath().<StateFormula>flatMap(this::steps).orElseGet(() -> resolve(side));
    }

    default StateFormula resolve(PropertyExpression expression) {
        return switch (expression) {
            case PropertyExpression.Atom(Expression test) -> atom(test);
            case PropertyExpression.Bracketed(PropertyExpression.Atom name) -> resolve(name);
            case PropertyExpression.Deadlock word -> deadlock(word);
            case PropertyExpression.In(Name name, Name _) -> in(name);
            case PropertyExpression.Live(Reference path) -> live(path);
            case PropertyExpression.Applied(Operator operator, List<PropertyExpression> operands) ->
                apply(operator, operands.stream().map(this::resolve).toList());
        };
    }

    private static StateFormula apply(Operator operator, List<StateFormula> operands) {
        return switch (operator) {
            case NOT -> StateFormula.not(operands.getFirst());
            case AND -> StateFormula.and(operands);
            case OR -> StateFormula.or(operands);
            case IMPLIES -> StateFormula.or(List.of(StateFormula.not(operands.getFirst()), operands.getLast()));
            case UNLESS -> throw new IllegalArgumentException("an excuse follows only a response");
            case EX -> new StateFormula.ExistsNext(operands.getFirst());
            case AX -> StateFormula.allNext(operands.getFirst());
            case EF -> StateFormula.existsFinally(operands.getFirst());
            case AF -> StateFormula.allFinally(operands.getFirst());
            case EG -> StateFormula.existsGlobally(operands.getFirst());
            case AG -> StateFormula.allGlobally(operands.getFirst());
            case EU -> new StateFormula.ExistsUntil(operands.getFirst(), operands.getLast());
            case AU -> new StateFormula.AllUntil(operands.getFirst(), operands.getLast());
        };
    }
}
