package org.reachline.model.language.syntax;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses the guard of a transition, or the value of a condition output. It moves each {@code not} in to the tests. */
record GuardParser(Tokens tokens) {
    private static final String TESTS = "a test is written 'p', 'not p', 'p >= k' or 'p < k'";

    Template<Member.Condition> guard() {
        return disjunction(true, 0);
    }

    private Template<Member.Condition> disjunction(boolean positive, int depth) {
        Template<Member.Condition> guard =
                joined("or", !positive, () -> joined("and", positive, () -> unary(positive, depth)));
        if (tokens.at("implies")) {
            throw new ModelException(
                    tokens.location(), "a test cannot have 'implies'; write 'a implies b' as 'not a or b'");
        }
        return guard;
    }

    private Template<Member.Condition> joined(
            String word, boolean needsAll, Supplier<Template<Member.Condition>> part) {
        List<Template<Member.Condition>> parts = tokens.separated(word, part);
        return parts.size() == 1
                ? parts.getFirst()
                : Template.<Member.Condition>list(parts).map(all -> Member.Junction.of(needsAll, all));
    }

    private Template<Member.Condition> unary(boolean positive, int depth) {
        Limit.NESTING.check(depth, tokens.location());
        if (tokens.accept("not")) {
            return unary(!positive, depth + 1);
        }
        if (tokens.accept("(")) {
            Template<Member.Condition> inner = disjunction(positive, depth + 1);
            tokens.expect(")");
            return inner;
        }
        if (Lookahead.atQuantifier(tokens)) {
            boolean needsAll = tokens.at("all") == positive;
            return new LoopParser(tokens)
                    .quantifiedFormula(() -> disjunction(positive, depth + 1))
                    .map(parts -> Member.Junction.of(needsAll, parts));
        }
        return test(positive, depth);
    }

    private Template<Member.Condition> test(boolean positive, int depth) {
        Template<Reference> subject = new NameParser(tokens).reference();
        if (tokens.at(">=") || tokens.at("<")) {
            boolean atLeast = tokens.take().is(">=");
            Template<Operand> threshold = new NumberParser(tokens).number();
            return scope -> new Member.Test(subject.in(scope), threshold.in(scope), atLeast == positive);
        }
        if (Stream.of(">", "<=", "==", "!=", "=", "+").anyMatch(tokens::at)) {
            throw new ModelException(tokens.location(), TESTS);
        }
        return scope -> {
            Reference name = subject.in(scope);
            return asGuard(ExpressionParser.pathOrCondition(name, scope, depth), positive, name);
        };
    }

    /** Turns the formula that a name stands for into a guard. */
    private static Member.Condition asGuard(Expression formula, boolean positive, Reference use) {
        Function<List<Expression>, List<Member.Condition>> each = parts ->
                parts.stream().map(part -> asGuard(part, positive, use)).toList();
        return switch (formula) {
            case Expression.Not(Expression operand) -> asGuard(operand, !positive, use);
            case Expression.And(List<Expression> parts) -> Member.Junction.of(positive, each.apply(parts));
            case Expression.Or(List<Expression> parts, boolean _) -> Member.Junction.of(!positive, each.apply(parts));
            case Expression.Marked(Reference path)
            when path.parts().size() <= 2 -> new Member.Test(path, null, positive);
            case Expression.Comparison test
            when test.isOfNumerals() -> Member.Junction.of(test.holdsOfNumerals() == positive, List.of());
            case Expression.Comparison(List<Operand> left, Formula.Relation relation, List<Operand> right)
            when left.size() == 1
                    && left.getFirst() instanceof Reference place
                    && right.size() == 1
                    && right.getFirst().terms().allMatch(term -> !(term instanceof Reference path) || path.isLocal())
                    && (relation == Formula.Relation.AT_LEAST || relation == Formula.Relation.LESS) ->
                new Member.Test(place, right.getFirst(), (relation == Formula.Relation.AT_LEAST) == positive);
            default ->
                throw use.first()
                        .error("condition %s does not fit a guard or an output, where %s, of a place or a port"
                                .formatted(use.first(), TESTS));
        };
    }
}
