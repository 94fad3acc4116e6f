package org.reachline.model.language.syntax;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.PropertyExpression.Applied;
import org.reachline.model.language.syntax.PropertyExpression.Operator;

/** Parses properties and queries. None of their words is reserved, so the token after a word tells whether it is a name. */
public final class PropertyParser {
    private static final List<Operator> PREFIXES =
            List.of(Operator.EX, Operator.AX, Operator.EF, Operator.AF, Operator.EG, Operator.AG);

    private final Tokens tokens;

    PropertyParser(Tokens tokens) {
        this.tokens = tokens;
    }

    /** Parses a text that is one formula, or a property without its name. Throws {@link ModelException} at the first fault. */
    public static Declaration.Property query(Name name, String text) {
        Tokens tokens = new Tokens(name.text(), text.getBytes(StandardCharsets.UTF_8));
        PropertyParser parser = new PropertyParser(tokens);
        Declaration.Property asked = parser.property(name);
        if (!tokens.at(SourceToken.Kind.END)) {
            throw parser.misplaced("the end of the formula");
        }
        return asked;
    }

    /** Reads what follows the word {@code property}, up to the end of the file or one of the words that start a declaration. */
    Declaration.Property property(List<String> keywords) {
        Name name = tokens.name();
        tokens.expect(":");
        Declaration.Property property = property(name);
        if (!tokens.at(SourceToken.Kind.END) && keywords.stream().noneMatch(tokens::at)) {
            throw misplaced("the end of the property");
        }
        return property;
    }

    private ModelException misplaced(String expected) {
        return tokens.unexpected(
                expected,
                "; formulas have not, and, or, implies, EX, AX, EF, AF, EG, AG, E[p U q] and A[p U q], "
                        + "while 'live x' and 'p leads to q within n' are whole properties");
    }

    private Declaration.Property property(Name name) {
        if (acceptPrefix("live")) {
            return new Declaration.Property(name, new PropertyExpression.Live(path()), null, null, null);
        }
        PropertyExpression formula = implication(0);
        if (!tokens.accept("leads")) {
            return new Declaration.Property(name, formula, null, null, null);
        }
        tokens.expect("to");
        Declaration.Property property =
                new Declaration.Property(name, formula, implication(0), bound("after"), bound("within"));
        if (property.least() == null && tokens.at("after")) {
            throw new ModelException(tokens.location(), "'after' must come before 'within'");
        }
        return property;
    }

    private @Nullable Operand bound(String word) {
        return tokens.accept(word) ? new NumberParser(tokens).number() : null;
    }

    /** Reads what follows the word {@code fair} or {@code rare}. */
    Declaration.Fairness fairness(String word) {
        return new Declaration.Fairness(word.equals("rare"), path());
    }

    Reference path() {
        return new Reference(tokens.separated(".", tokens::name));
    }

    /** Whether a word that is not reserved starts a member of a block, and is not the name that ends the one before. */
    static boolean atMember(Tokens tokens) {
        return (tokens.at("property") || tokens.at("fair") || tokens.at("rare"))
                && tokens.following().kind() == SourceToken.Kind.NAME
                && !tokens.following().is("anytime");
    }

    private PropertyExpression implication(int depth) {
        PropertyExpression left = joined(Operator.OR, "or", () -> joined(Operator.AND, "and", () -> unary(depth)));
        return tokens.accept("implies") ? new Applied(Operator.IMPLIES, List.of(left, implication(depth + 1))) : left;
    }

    private PropertyExpression joined(Operator operator, String word, Supplier<PropertyExpression> part) {
        List<PropertyExpression> parts = tokens.separated(word, part);
        return parts.size() == 1 ? parts.getFirst() : new Applied(operator, parts);
    }

    private PropertyExpression unary(int depth) {
        Limit.NESTING.check(depth, tokens.location());
        if (tokens.accept("not")) {
            return new Applied(Operator.NOT, List.of(unary(depth + 1)));
        }
        if (tokens.accept("(")) {
            PropertyExpression inner = implication(depth + 1);
            if (!tokens.accept(")")) {
                throw misplaced("')'");
            }
            return inner;
        }
        for (Operator prefix : PREFIXES) {
            if (acceptPrefix(prefix.name())) {
                return new Applied(prefix, List.of(unary(depth + 1)));
            }
        }
        if ((tokens.at("E") || tokens.at("A")) && tokens.following().is("[")) {
            return until(depth);
        }
        if (acceptPrefix("in")) {
            return new PropertyExpression.In(tokens.name());
        }
        if (tokens.at("deadlock") && !ExpressionParser.continuesTerm(tokens.following())) {
            tokens.take();
            return new Applied(Operator.DEADLOCK, List.of());
        }
        ExpressionParser atoms = new ExpressionParser(tokens);
        // The places of a PNML net may have any name.
        return new PropertyExpression.Atom(atoms.atom(
                () -> tokens.at(SourceToken.Kind.STRING) ? new Reference(List.of(tokens.string())) : atoms.term()));
    }

    private PropertyExpression until(int depth) {
        Operator operator = tokens.take().is("E") ? Operator.EU : Operator.AU;
        tokens.expect("[");
        PropertyExpression through = implication(depth + 1);
        tokens.expect("U");
        PropertyExpression goal = implication(depth + 1);
        tokens.expect("]");
        return new Applied(operator, List.of(through, goal));
    }

    /** Takes a word if an operand follows it. */
    private boolean acceptPrefix(String word) {
        if (!tokens.at(word)) {
            return false;
        }
        SourceToken next = tokens.following();
        return switch (next.kind()) {
            case NAME, NUMBER, STRING -> tokens.accept(word);
            case KEYWORD, SIGN, END -> (next.is("not") || next.is("(")) && tokens.accept(word);
        };
    }
}
