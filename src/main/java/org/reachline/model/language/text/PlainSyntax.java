package org.reachline.model.language.text;

import java.util.List;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.PropertyExpression.Applied;
import org.reachline.model.language.syntax.PropertyExpression.Atom;
import org.reachline.model.language.syntax.PropertyExpression.Bracketed;
import org.reachline.model.language.syntax.Reference;

/**
 * Rewrites the checked properties of one block without what does not part a family: a constant becomes its value, and parentheses that
 * mean nothing go. Two results with the same text are the same formula, so either can be resolved in the other's place.
 */
record PlainSyntax(InstanceScope scope) {
    Declaration.Property of(Declaration.Property declared) {
        PropertyExpression response = declared.response();
        return new Declaration.Property(
                declared.name(),
                of(declared.formula()),
                response == null ? null : of(response),
                declared.least(),
                declared.limit());
    }

    private PropertyExpression of(PropertyExpression formula) {
        return switch (formula) {
            case Atom(Expression.Comparison test) ->
                new Atom(new Expression.Comparison(of(test.left()), test.relation(), of(test.right())));
            case Bracketed(Atom name) when !isStep(name.lonePath().orElseThrow()) -> name;
            case Applied applied ->
                new Applied(
                        applied.operator(),
                        applied.parts().stream().map(this::of).toList());
            default -> formula;
        };
    }

    private List<Operand> of(List<Operand> sum) {
        return sum.stream()
                .map(term -> isConstant(term) ? new Numeral(scope.value(term), term.location()) : term)
                .toList();
    }

    private boolean isConstant(Operand term) {
        return term instanceof Reference name
                && name.isLocal()
                && !scope.block.places.has(name.first())
                && !scope.block.parameters.has(name.first());
    }

    private boolean isStep(Reference path) {
        return scope.owner(path).orElseThrow().block.hasStep(path.last());
    }
}
