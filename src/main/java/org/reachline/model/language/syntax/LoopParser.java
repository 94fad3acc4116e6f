package org.reachline.model.language.syntax;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.model.Formula;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses the heads of loops, and the tests of numbers after {@code where} and {@code if}. */
record LoopParser(Tokens tokens) {
    /** Reads what follows {@code for}, {@code all}, {@code any} or {@code sum}. */
    Loop head() {
        return loop(this::withVariable);
    }

    /** Reads what stands in the brackets of a declared name, where a range needs no variable and may be a single index. */
    Loop brackets() {
        return loop(() -> tokens.following().is("in") ? withVariable() : withoutVariable());
    }

    private Loop loop(Supplier<Loop.Range> range) {
        Location start = tokens.location();
        return tokens.sizing(() -> {
            List<Loop.Range> ranges = tokens.separated(",", range);
            Limit.NESTING.check(ranges.size(), start);
            return new Loop(ranges, tokens.accept("where") ? test() : _ -> true, start);
        });
    }

    private Loop.Range withVariable() {
        Name variable = tokens.name();
        tokens.expect("in");
        if (!tokens.at(SourceToken.Kind.NAME) || NumberParser.continuesRange(tokens.following())) {
            return new Loop.Range(variable.text(), range());
        }
        Name type = tokens.name();
        return new Loop.Range(
                variable.text(),
                scope -> scope.valuesOf(type)
                        .orElseThrow(() -> type.in(scope)
                                .error(type + " is no type or mode; a range of numbers is written as in '1..N'")));
    }

    /** The name of a type or mode also serves as its variable. */
    private Loop.Range withoutVariable() {
        Name first = tokens.at(SourceToken.Kind.NAME) && !NumberParser.continuesRange(tokens.following())
                ? tokens.upcomingName()
                : null;
        Template<Operand> from = new NumberParser(tokens).index();
        if (tokens.at("..")) {
            return new Loop.Range(null, rangeFrom(from));
        }
        if (first == null) {
            return new Loop.Range(null, scope -> List.of(scope.index(from.in(scope))));
        }
        return new Loop.Range(
                first.text(), scope -> scope.valuesOf(first).orElseGet(() -> List.of(scope.index(from.in(scope)))));
    }

    /** Reads {@code first..last}. */
    Template<List<Index>> range() {
        return rangeFrom(new NumberParser(tokens).index());
    }

    private Template<List<Index>> rangeFrom(Template<Operand> from) {
        Location dots = tokens.location();
        tokens.expect("..");
        Template<Operand> to = new NumberParser(tokens).index();
        return scope -> scope.range(from.in(scope), to.in(scope), scope.locate(dots));
    }

    /** Reads {@code k in RANGE :} and a body, and gives the body once for each turn. */
    <T> Template<List<T>> quantified(Supplier<Template<T>> bodyParser) {
        long start = tokens.taken();
        Loop loop = head();
        tokens.expect(":");
        Template<T> body = bodyParser.get();
        long length = tokens.taken() - start;
        return scope -> loop.turns(scope, length).stream()
                .map(turn -> body.in(turn.scope()))
                .toList();
    }

    /** Reads {@code all} or {@code any} with a formula, which reaches as far as it can. */
    <T> Template<List<T>> quantifiedFormula(Supplier<Template<T>> bodyParser) {
        SourceToken word = tokens.take();
        List<SourceToken> text = new ArrayList<>();
        Template<List<T>> parts = tokens.recording(text, () -> quantified(bodyParser));
        Optional<LooseTail> tail = LooseTail.of(word, text);
        return scope -> {
            List<T> turns = parts.in(scope);
            tail.filter(_ -> turns.isEmpty()).ifPresent(scope::noteDropped);
            return turns;
        };
    }

    /** A body in braces, and the scopes in which it is read: one for each turn of a loop, and one or none after {@code if}. */
    record Block<T>(Template<List<Scope>> scopes, T body) {}

    /** Reads what follows {@code for} or {@code if}, with any {@code else}. */
    <T> List<Block<T>> blocks(String keyword, Supplier<T> bodyParser) {
        if (keyword.equals("for")) {
            long start = tokens.taken();
            Loop loop = head();
            T body = tokens.nested(bodyParser);
            long length = tokens.taken() - start;
            return List.of(new Block<>(scope -> Lists.transform(loop.turns(scope, length), Loop.Turn::scope), body));
        }
        Template<Boolean> test = tokens.sizing(this::test);
        Block<T> then = new Block<>(scope -> test.in(scope) ? List.of(scope) : List.of(), tokens.nested(bodyParser));
        if (!tokens.accept("else")) {
            return List.of(then);
        }
        return List.of(
                then, new Block<>(scope -> test.in(scope) ? List.of() : List.of(scope), tokens.nested(bodyParser)));
    }

    private Template<Boolean> test() {
        List<List<Template<Boolean>>> alternatives =
                tokens.separated("or", () -> tokens.separated("and", () -> tokens.nested(this::unary)));
        return scope -> alternatives.stream().anyMatch(parts -> parts.stream().allMatch(part -> part.in(scope)));
    }

    private Template<Boolean> unary() {
        if (tokens.accept("not")) {
            return tokens.nested(this::unary).map(holds -> !holds);
        }
        if (tokens.at("(") && tokens.encloses(ExpressionParser::isRelation)) {
            tokens.take();
            Template<Boolean> inner = test();
            tokens.expect(")");
            return inner;
        }
        Template<Operand> left = new NumberParser(tokens).index();
        Formula.Relation relation = new ExpressionParser(tokens).relation();
        Template<Operand> right = new NumberParser(tokens).index();
        return scope -> compare(left.in(scope), relation, right.in(scope), scope);
    }

    /** Named values are equal if their names are, since one name may stand in several enumerations. */
    private static boolean compare(Operand left, Formula.Relation relation, Operand right, Scope scope) {
        if (relation == Formula.Relation.EQUAL || relation == Formula.Relation.UNEQUAL) {
            Index first = scope.index(left);
            Index second = scope.index(right);
            if (first.isNamed() && second.isNamed()) {
                return first.text().equals(second.text()) == (relation == Formula.Relation.EQUAL);
            }
        }
        boolean holds = relation.holds(scope.number(left), scope.number(right));
        if (EnumSet.of(scope.dimension(left), scope.dimension(right))
                .equals(EnumSet.of(Numeral.Dimension.COUNT, Numeral.Dimension.TIME))) {
            throw new ModelException(
                    left.location(), "this compares a time with a bare number; write a time as in 350ms or 2s");
        }
        return holds;
    }
}
