package org.reachline.model.language.syntax;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.reachline.model.Formula;
import org.reachline.model.language.diagnostic.Limit;

/** Parses a formula. */
record ExpressionParser(Tokens tokens) {
    private static final Map<String, Formula.Relation> RELATIONS = Map.of(
            "<", Formula.Relation.LESS,
            "<=", Formula.Relation.AT_MOST,
            "==", Formula.Relation.EQUAL,
            "!=", Formula.Relation.UNEQUAL,
            ">=", Formula.Relation.AT_LEAST,
            ">", Formula.Relation.GREATER);

    Expression formula() {
        return implication(0);
    }

    private Expression implication(int depth) {
        Expression premise = disjunction(depth);
        return tokens.accept("implies")
                ? new Expression.Or(List.of(new Expression.Not(premise), implication(depth + 1)))
                : premise;
    }

    private Expression disjunction(int depth) {
        List<Expression> parts = tokens.separated("or", () -> conjunction(depth));
        return parts.size() == 1 ? parts.getFirst() : new Expression.Or(parts);
    }

    private Expression conjunction(int depth) {
        List<Expression> parts = tokens.separated("and", () -> unary(depth));
        return parts.size() == 1 ? parts.getFirst() : new Expression.And(parts);
    }

    private Expression unary(int depth) {
        Limit.NESTING.check(depth, tokens.location());
        if (tokens.accept("not")) {
            return new Expression.Not(unary(depth + 1));
        }
        if (tokens.accept("(")) {
            Expression inner = implication(depth + 1);
            tokens.expect(")");
            return inner;
        }
        return atom(this::term);
    }

    /** Reads a path alone, or a comparison of two sums. */
    Expression atom(Supplier<Operand> term) {
        List<Operand> left = tokens.separated("+", term);
        if (RELATIONS.keySet().stream().anyMatch(tokens::at)) {
            return new Expression.Comparison(
                    left, requireNonNull(RELATIONS.get(tokens.take().text())), tokens.separated("+", term));
        }
        if (left.size() == 1 && left.getFirst() instanceof Reference place && !tokens.at("=")) {
            return new Expression.Marked(place);
        }
        throw tokens.unexpected("a comparison (<, <=, ==, !=, >= or >)");
    }

    Operand term() {
        return tokens.at(SourceToken.Kind.NAME)
                ? new Reference(tokens.separated(".", tokens::name))
                : tokens.numeralOrName();
    }

    /** Whether a name before this token is a part of a path, a sum or a comparison. */
    static boolean continuesTerm(SourceToken token) {
        return token.is(".") || token.is("+") || RELATIONS.keySet().stream().anyMatch(token::is);
    }
}
