package org.reachline.model.language.syntax;

import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.Location;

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

    /** Joins parts by {@code and} or by {@code or}. With none, it gives a comparison that is true or false. */
    static Expression junction(boolean needsAll, List<Expression> parts, Location location) {
        if (parts.isEmpty()) {
            List<Operand> zero = List.of(new Numeral(0, location));
            return new Comparison(zero, needsAll ? Formula.Relation.EQUAL : Formula.Relation.UNEQUAL, zero);
        }
        return parts.size() == 1 ? parts.getFirst() : needsAll ? new And(parts) : new Or(parts, false);
    }

    /** {@code not operand} */
    record Not(Expression operand) implements Expression {}

    /** Parts joined by {@code and}. */
    record And(List<Expression> parts) implements Expression {}

    /**
     * Parts joined by {@code or}.
     *
     * @param isImplication whether it was written {@code p implies q}, so that its parts are {@code not p} and {@code q}
     */
    record Or(List<Expression> parts, boolean isImplication) implements Expression {}

    /** A path alone. */
    record Marked(Reference place) implements Expression {}

    /** Two sums, compared. */
    record Comparison(List<Operand> left, Formula.Relation relation, List<Operand> right) implements Expression {
        /** Whether it names nothing, as in {@code 1 == 2} or a test of loop variables. */
        boolean isOfNumerals() {
            return operands().allMatch(Numeral.class::isInstance);
        }

        boolean holdsOfNumerals() {
            return relation.holds(total(left), total(right));
        }

        private static long total(List<Operand> numerals) {
            return numerals.stream().mapToLong(term -> ((Numeral) term).value()).sum();
        }
    }
}
