package org.reachline.model.language.syntax;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.PropertyExpression.Applied;
import org.reachline.model.language.syntax.PropertyExpression.Operator;

/** Parses properties and queries. None of their words is reserved, so the tokens after a word tell whether it is a name. */
public final class PropertyParser {
    private static final List<Operator> PREFIXES =
            List.of(Operator.EX, Operator.AX, Operator.EF, Operator.AF, Operator.EG, Operator.AG);

    /** The words that can follow an operand, and that an operand, a number or a path must follow in turn. */
    private static final List<String> LINKS = List.of("implies", "U", "after", "within", "fair", "rare");

    private final Tokens tokens;

    /** The words that start a declaration where the property stands. */
    private List<String> keywords = List.of();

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
        this.keywords = keywords;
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
            return new Declaration.Property(
                    name,
                    new PropertyExpression.Live(tokens.at(SourceToken.Kind.STRING) ? quoted() : path()),
                    null,
                    null,
                    null);
        }
        boolean bracketed = tokens.at("(");
        PropertyExpression formula = implication(0);
        if (!tokens.accept("leads")) {
            return new Declaration.Property(name, formula, null, null, null);
        }
        tokens.expect("to");
        Declaration.Property property = new Declaration.Property(
                name, side(bracketed, formula), side(tokens.at("("), implication(0)), bound("after"), bound("within"));
        if (property.least() == null && tokens.at("after")) {
            throw new ModelException(tokens.location(), "'after' must come before 'within'");
        }
        return property;
    }

    private static PropertyExpression side(boolean bracketed, PropertyExpression formula) {
        return bracketed && formula.lonePath().isPresent()
                ? new PropertyExpression.Bracketed((PropertyExpression.Atom) formula)
                : formula;
    }

    /** The places and transitions of a PNML net may have any name. */
    private Reference quoted() {
        return new Reference(List.of(tokens.string()));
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
        if (!(tokens.at("property") || tokens.at("fair") || tokens.at("rare"))
                || tokens.following().kind() != SourceToken.Kind.NAME) {
            return false;
        }
        PropertyParser parser = new PropertyParser(tokens);
        parser.keywords = List.of("property", "anytime");
        return tokens.following().is("anytime") ? !tokens.peek(2).is("transition") : parser.operandFollows();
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
        if (tokens.at(PropertyExpression.Deadlock.WORD) && !ExpressionParser.continuesTerm(tokens.following())) {
            return new PropertyExpression.Deadlock(tokens.name());
        }
        ExpressionParser atoms = new ExpressionParser(tokens);
        return new PropertyExpression.Atom(
                atoms.atom(() -> tokens.at(SourceToken.Kind.STRING) ? quoted() : atoms.term()));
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
        return tokens.at(word) && operandFollows() && tokens.accept(word);
    }

    /** A word such as {@code leads} or {@code within} is taken for the operand only if the text can go on after that. */
    private boolean operandFollows() {
        if (tokens.at("in")
                && keywords.contains("anytime")
                && tokens.following().is("anytime")) {
            return false; // No configuration can be named in a module.
        }
        for (int operand = 1; ; operand += 2) {
            SourceToken word = tokens.peek(operand);
            if (!isLink(word) && !word.is("leads") && !word.is("property")) {
                return startsOperand(word);
            }
            SourceToken next = tokens.peek(operand + 1);
            if (next.is("leads")) {
                return tokens.peek(operand + 2).is("to");
            } else if (!isLink(next)) {
                return !startsOperand(next)
                        || (keywords.stream().anyMatch(next::is)
                                && !tokens.peek(operand + 2).is(":"));
            }
        }
    }

    private static boolean isLink(SourceToken token) {
        return LINKS.stream().anyMatch(token::is);
    }

    private static boolean startsOperand(SourceToken token) {
        return switch (token.kind()) {
            case NAME, NUMBER, STRING -> true;
            case KEYWORD, SIGN, END -> token.is("not") || token.is("(");
        };
    }
}
