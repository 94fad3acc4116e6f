package org.reachline.model.language.syntax;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.model.Formula;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses a formula. */
record ExpressionParser(Tokens tokens) {
    private static final Map<String, Formula.Relation> RELATIONS = Map.of(
            "<", Formula.Relation.LESS,
            "<=", Formula.Relation.AT_MOST,
            "==", Formula.Relation.EQUAL,
            "!=", Formula.Relation.UNEQUAL,
            ">=", Formula.Relation.AT_LEAST,
            ">", Formula.Relation.GREATER);

    Template<Expression> formula() {
        return implication(0);
    }

    private Template<Expression> implication(int depth) {
        Template<Expression> premise = joined("or", () -> joined("and", () -> unary(depth)));
        if (!tokens.accept("implies")) {
            return premise;
        }
        Template<Expression> conclusion = implication(depth + 1);
        return scope -> new Expression.Or(List.of(new Expression.Not(premise.in(scope)), conclusion.in(scope)), true);
    }

    private Template<Expression> joined(String word, Supplier<Template<Expression>> part) {
        Location start = tokens.location();
        List<Template<Expression>> parts = tokens.separated(word, part);
        return parts.size() == 1
                ? parts.getFirst()
                : Template.<Expression>list(parts).map(all -> Expression.junction(word.equals("and"), all, start));
    }

    private Template<Expression> unary(int depth) {
        Location start = tokens.location();
        Limit.NESTING.check(depth, start);
        if (tokens.accept("not")) {
            return unary(depth + 1).map(Expression.Not::new);
        }
        if (tokens.accept("(")) {
            Template<Expression> inner = implication(depth + 1);
            tokens.expect(")");
            return inner;
        }
        if (Lookahead.atQuantifier(tokens)) {
            boolean needsAll = tokens.at("all");
            return new LoopParser(tokens)
                    .quantifiedFormula(() -> implication(depth + 1))
                    .map(parts -> Expression.junction(needsAll, parts, start));
        }
        return atom(this::term, depth);
    }

    /** Reads a path alone, which may be a named condition, or a comparison of two sums. */
    Template<Expression> atom(Supplier<Template<Operand>> term, int depth) {
        boolean isPath = !tokens.at(SourceToken.Kind.NUMBER) && !Lookahead.atLoop(tokens, "sum");
        List<Template<List<Operand>>> left = summands(term);
        if (isPath && left.size() == 1 && !tokens.atOneOf(RELATIONS.keySet()) && !tokens.at("=")) {
            return scope -> {
                Operand alone = left.getFirst().in(scope).getFirst();
                if (alone instanceof Reference path) {
                    return pathOrCondition(path, scope, depth);
                }
                throw new ModelException(alone.location(), "a loop variable is a number, and must be compared");
            };
        }
        Location sign = tokens.location();
        Formula.Relation relation = relation();
        if (tokens.at("-") && tokens.following().kind() == SourceToken.Kind.NUMBER) {
            // A controller's variable can be negative, but a sum cannot: x == -1 is x + 1 == 0.
            tokens.take();
            List<Template<List<Operand>>> both = new ArrayList<>(left);
            both.add(term.get().map(List::of));
            return scope -> new Expression.Comparison(sum(both, scope, sign), relation, sum(List.of(), scope, sign));
        }
        List<Template<List<Operand>>> right = summands(term);
        return scope -> new Expression.Comparison(sum(left, scope, sign), relation, sum(right, scope, sign));
    }

    static Expression pathOrCondition(Reference path, Scope scope, int depth) {
        Optional<Expression> named = path.isLocal() ? scope.condition(path.first(), depth) : Optional.empty();
        return named.orElseGet(() -> new Expression.Marked(path));
    }

    private List<Template<List<Operand>>> summands(Supplier<Template<Operand>> term) {
        return tokens.separated("+", () -> {
            if (!Lookahead.atLoop(tokens, "sum")) {
                return term.get().map(List::of);
            }
            tokens.take();
            return new LoopParser(tokens).quantified(term);
        });
    }

    private static List<Operand> sum(List<Template<List<Operand>>> summands, Scope scope, Location location) {
        List<Operand> terms = Template.<Operand>concatenated(summands).in(scope);
        return terms.isEmpty() ? List.of(new Numeral(0, location)) : terms;
    }

    Formula.Relation relation() {
        if (!tokens.atOneOf(RELATIONS.keySet())) {
            throw tokens.unexpected("a comparison (<, <=, ==, !=, >= or >)");
        }
        return requireNonNull(RELATIONS.get(tokens.take().text()));
    }

    Template<Operand> term() {
        if (!tokens.at(SourceToken.Kind.NAME)) {
            return new NumberParser(tokens).atom();
        }
        Name first = tokens.upcomingName();
        Template<Operand> term = NumberParser.variableOr(new NameParser(tokens).path());
        return scope -> {
            Operand written = term.in(scope);
            if (written instanceof Numeral) {
                scope.noteVariableInFormula(first);
            }
            return written;
        };
    }

    static boolean isRelation(SourceToken token) {
        return token.kind() == SourceToken.Kind.SIGN && RELATIONS.containsKey(token.text());
    }

    /** Whether a name before this token is a part of a path, a sum or a comparison. */
    static boolean continuesTerm(SourceToken token) {
        return token.is(".") || token.is("+") || token.is("[") || isRelation(token);
    }
}
