package org.reachline.model.language.syntax;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.model.ClockUnit;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic.Operation;
import org.reachline.model.language.syntax.Arithmetic.Operator;

/** Parses a number outside a formula, which may use {@code +}, {@code -}, {@code *}, {@code mod} and parentheses. */
record NumberParser(Tokens tokens) {
    private static final Map<String, Operator> ADDING = Map.of("+", Operator.PLUS, "-", Operator.MINUS);
    private static final Map<String, Operator> MULTIPLYING = Map.of("*", Operator.TIMES, "mod", Operator.MODULO);

    Template<Operand> number() {
        return chain(ADDING, () -> chain(MULTIPLYING, this::factor));
    }

    /** Reads a number for {@link Scope#index}. A loop variable alone stays a name, since its value may have one. */
    Template<Operand> index() {
        if (!tokens.at(SourceToken.Kind.NAME) || continuesNumber(tokens.following())) {
            return tokens.nested(this::number);
        }
        Name name = tokens.name();
        return scope -> new Reference(List.of(name.in(scope)));
    }

    private static boolean continuesNumber(SourceToken token) {
        return Stream.of("+", "-", "*", "mod", "[").anyMatch(token::is);
    }

    /** Whether a name before this token is a part of a range of numbers. */
    static boolean continuesRange(SourceToken token) {
        return token.is("..") || continuesNumber(token);
    }

    static Template<Operand> product(List<Template<Operand>> factors) {
        return joined(
                factors.getFirst(),
                factors.stream()
                        .skip(1)
                        .map(factor -> factor.map(operand -> new Operation(Operator.TIMES, operand)))
                        .toList());
    }

    private Template<Operand> chain(Map<String, Operator> operators, Supplier<Template<Operand>> part) {
        Template<Operand> first = part.get();
        List<Template<Operation>> rest = new ArrayList<>();
        while (tokens.atOneOf(operators.keySet())) {
            Operator operator = requireNonNull(operators.get(tokens.take().text()));
            rest.add(part.get().map(operand -> new Operation(operator, operand)));
        }
        return joined(first, rest);
    }

    private static Template<Operand> joined(Template<Operand> first, List<Template<Operation>> rest) {
        return rest.isEmpty()
                ? first
                : scope -> new Arithmetic(
                        first.in(scope), Template.<Operation>list(rest).in(scope));
    }

    Template<Operand> factor() {
        if (!tokens.accept("(")) {
            return atom();
        }
        Template<Operand> inner = tokens.nested(this::number);
        tokens.expect(")");
        return scope -> new Arithmetic(inner.in(scope), List.of());
    }

    /** Reads an integer, a time, or the name of a loop variable, a parameter or a constant. */
    Template<Operand> atom() {
        if (tokens.at(SourceToken.Kind.NAME)) {
            return variableOr(new NameParser(tokens).indexed().map(name -> new Reference(List.of(name))));
        }
        if (!tokens.at(SourceToken.Kind.NUMBER)) {
            throw tokens.unexpected("a name or a number");
        }
        String text = tokens.text();
        Location location = tokens.location();
        Integer value = Ints.tryParse(text);
        if (value == null && !ClockUnit.isTime(text)) {
            throw tokens.unexpected(
                    "a whole number from 0 to " + Integer.MAX_VALUE,
                    text.chars().allMatch(Lexer::isDigit) ? "" : "; a time ends in us, ms, s, min or h");
        }
        tokens.take();
        if (value == null) {
            return scope -> scope.time(text, scope.locate(location));
        }
        if (tokens.at(SourceToken.Kind.NAME) && ClockUnit.isTime(text + tokens.text())) {
            throw new ModelException(location, "write a time without a space: " + text + tokens.text());
        }
        return scope -> new Numeral(value, scope.locate(location));
    }

    /** Puts the value of a loop variable in the place of its name. */
    static Template<Operand> variableOr(Template<Reference> written) {
        return scope -> {
            Reference path = written.in(scope);
            Optional<Index> value = path.isLocal() ? scope.variable(path.first().text()) : Optional.empty();
            return value.isPresent() ? new Numeral(value.get().number(), path.location()) : path;
        };
    }
}
