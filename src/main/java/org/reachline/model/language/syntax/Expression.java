package org.reachline.model.language.syntax;

import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Formula;

/** A formula as written. */
public sealed interface Expression {
    /** Returns every number and path in the formula. */
    default Stream<Operand> operands() {
        return switch (this) {
            case Not not -> not.operand().operands();
            case And and -> and.parts().stream().flatMap(Expression::operands);
            case Or or -> or.parts().stream().flatMap(Expression::operands);
            case Marked marked -> Stream.of(marked.place());
            case Comparison comparison -> Stream.concat(comparison.left().stream(), comparison.right().stream());
        };
    }

    /** {@code not operand} */
    record Not(Expression operand) implements Expression {}

    /** Parts joined by {@code and}. */
    record And(List<Expression> parts) implements Expression {}

    /** Parts joined by {@code or}. */
    record Or(List<Expression> parts) implements Expression {}

    /** A path alone. */
    record Marked(Reference place) implements Expression {}

    /** Two sums, compared. */
    record Comparison(List<Operand> left, Formula.Relation relation, List<Operand> right) implements Expression {}
}
