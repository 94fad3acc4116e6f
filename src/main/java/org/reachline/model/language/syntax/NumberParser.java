package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.syntax.Arithmetic.Operation;
import org.reachline.model.language.syntax.Arithmetic.Operator;

/** Parses a number outside a formula, which may use {@code +}, {@code -}, {@code *} and parentheses. */
record NumberParser(Tokens tokens) {
    Operand number() {
        return sum(0);
    }

    /** Reads factors joined by {@code *}. */
    List<Operand> factors() {
        return factors(0);
    }

    static Operand product(List<Operand> factors) {
        return factors.size() == 1
                ? factors.getFirst()
                : new Arithmetic(
                        factors.getFirst(),
                        factors.stream()
                                .skip(1)
                                .map(factor -> new Operation(Operator.TIMES, factor))
                                .toList());
    }

    private Operand sum(int depth) {
        Operand first = product(factors(depth));
        List<Operation> rest = new ArrayList<>();
        while (tokens.at("+") || tokens.at("-")) {
            Operator operator = tokens.take().is("+") ? Operator.PLUS : Operator.MINUS;
            rest.add(new Operation(operator, product(factors(depth))));
        }
        return rest.isEmpty() ? first : new Arithmetic(first, rest);
    }

    private List<Operand> factors(int depth) {
        return tokens.separated("*", () -> factor(depth));
    }

    private Operand factor(int depth) {
        Limit.NESTING.check(depth, tokens.location());
        if (!tokens.accept("(")) {
            return tokens.numeralOrName();
        }
        Operand inner = sum(depth + 1);
        tokens.expect(")");
        // A name in parentheses stays a number, and is never taken for the place of an arc.
        return new Arithmetic(inner, List.of());
    }
}
