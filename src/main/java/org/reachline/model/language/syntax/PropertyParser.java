package org.reachline.model.language.syntax;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.PropertyExpression.Applied;
import org.reachline.model.language.syntax.PropertyExpression.Operator;

/** Parses properties and queries. None of their words is reserved, so the tokens after a word tell whether it is a name. */
public final class PropertyParser {
    private static final List<Operator> PREFIXES =
            List.of(Operator.EX, Operator.AX, Operator.EF, Operator.AF, Operator.EG, Operator.AG);

    private static final Set<Operator> CONNECTIVES = Set.of(Operator.NOT, Operator.AND, Operator.OR, Operator.IMPLIES);

    /** The words that can follow an operand, and that an operand, a number or a path must follow in turn. */
    private static final List<String> LINKS = List.of("implies", "U", "after", "within", "fair", "rare");

    /** These start a declaration only where nothing else can stand, so they never make the word before them an operator. */
    private static final Set<String> NEVER_DECISIVE = Set.of("unit", "type", "mode", "for", "if", "set");

    private final Tokens tokens;

    /** The words that start a declaration where the property stands. */
    private List<String> keywords = List.of();

    PropertyParser(Tokens tokens) {
        this.tokens = tokens;
    }

    /** Parses a text that is one formula, or a property without its name. Throws {@link ModelException} at the first fault. */
    public static Template<Declaration.Property> query(Name name, String text) {
        Tokens tokens = new Tokens(name.text(), text.getBytes(StandardCharsets.UTF_8));
        PropertyParser parser = new PropertyParser(tokens);
        BiFunction<Name, Scope, Declaration.Property> asked = parser.claim();
        if (!tokens.at(SourceToken.Kind.END)) {
            throw parser.misplaced("the end of the formula");
        }
        return scope -> asked.apply(name, scope);
    }

    /** Reads what follows the word {@code property}, up to the end of the file or one of the words that start a declaration. */
    Template<List<Declaration.Property>> property(List<String> keywords) {
        this.keywords = keywords;
        DeclaredName name = new NameParser(tokens).declared();
        tokens.expect(":");
        BiFunction<Name, Scope, Declaration.Property> claim = claim();
        if (!tokens.at(SourceToken.Kind.END) && keywords.stream().noneMatch(tokens::at)) {
            throw misplaced("the end of the property");
        }
        return name.each(tokens, claim);
    }

    private ModelException misplaced(String expected) {
        return tokens.unexpected(
                expected,
                "; formulas have not, and, or, implies, EX, AX, EF, AF, EG, AG, E[p U q] and A[p U q], "
                        + "while 'live x' and 'p leads to q within n' are whole properties");
    }

    /** Reads what follows the colon. The result makes the property of a name. */
    private BiFunction<Name, Scope, Declaration.Property> claim() {
        if (acceptPrefix("live")) {
            Template<Reference> path = tokens.at(SourceToken.Kind.STRING) ? quoted() : new NameParser(tokens).path();
            return (name, scope) ->
                    new Declaration.Property(name, new PropertyExpression.Live(path.in(scope)), null, null, null);
        }
        boolean bracketed = atStateFormula();
        Template<PropertyExpression> formula = implication(0);
        if (!tokens.accept("leads")) {
            return (name, scope) -> new Declaration.Property(name, unbracketed(formula.in(scope)), null, null, null);
        }
        tokens.expect("to");
        Template<PropertyExpression> trigger = side(bracketed, formula);
        Template<PropertyExpression> response = side(atStateFormula(), implication(0));
        Optional<Template<Operand>> least = bound("after");
        Optional<Template<Operand>> limit = bound("within");
        if (least.isEmpty() && tokens.at("after")) {
            throw new ModelException(tokens.location(), "'after' must come before 'within'");
        }
        Template<PropertyExpression> ending = tokens.at("unless") ? excused(response, least.isPresent()) : response;
        return (name, scope) -> new Declaration.Property(
                name,
                trigger.in(scope),
                ending.in(scope),
                least.map(number -> number.in(scope)).orElse(null),
                limit.map(number -> number.in(scope)).orElse(null));
    }

    /** Reads {@code unless} and its condition. */
    private Template<PropertyExpression> excused(Template<PropertyExpression> response, boolean hasLeast) {
        Location word = tokens.take().location();
        if (hasLeast) {
            throw new ModelException(
                    word, "'unless' does not go with 'after'; give the least time a property of its own");
        }
        Template<PropertyExpression> excuse = implication(0);
        if (tokens.at("within") || tokens.at("after")) {
            throw new ModelException(tokens.location(), "'unless' comes last, as in 'p leads to q within 5 unless r'");
        }
        return scope -> {
            PropertyExpression condition = unbracketed(excuse.in(scope));
            if (!isAboutMarking(condition)) {
                throw new ModelException(
                        scope.locate(word),
                        "'unless' is followed by a condition on places and modes, without paths or 'deadlock'");
            }
            return new Applied(Operator.UNLESS, List.of(response.in(scope), condition));
        };
    }

    private static boolean isAboutMarking(PropertyExpression formula) {
        return formula instanceof Applied(Operator operator, List<PropertyExpression> parts)
                ? CONNECTIVES.contains(operator) && parts.stream().allMatch(PropertyParser::isAboutMarking)
                : !(formula instanceof PropertyExpression.Deadlock);
    }

    /** Whether a side starts so that it means a state, even if it comes to a single path. */
    private boolean atStateFormula() {
        return tokens.at("(") || Lookahead.atQuantifier(tokens);
    }

    private static Template<PropertyExpression> side(boolean bracketed, Template<PropertyExpression> written) {
        return bracketed ? written.map(PropertyParser::bracketed) : written;
    }

    private static PropertyExpression bracketed(PropertyExpression formula) {
        return formula.lonePath().isPresent()
                ? new PropertyExpression.Bracketed((PropertyExpression.Atom) formula)
                : formula;
    }

    private static PropertyExpression unbracketed(PropertyExpression formula) {
        return formula instanceof PropertyExpression.Bracketed(PropertyExpression.Atom path) ? path : formula;
    }

    /** The places and transitions of a PNML net may have any name. */
    private Template<Reference> quoted() {
        Name name = tokens.string();
        List<Name> parts = Splitter.on('.')
                .splitToStream(name.text())
                .map(part -> new Name(part, name.location()))
                .toList();
        return scope -> {
            Reference inBlock = scope.member(new Reference(parts));
            return inBlock.parts().size() < parts.size() ? inBlock : new Reference(List.of(name.in(scope)));
        };
    }

    private Optional<Template<Operand>> bound(String word) {
        return tokens.accept(word) ? Optional.of(new NumberParser(tokens).number()) : Optional.empty();
    }

    /** Reads what follows the word {@code fair} or {@code rare}. */
    Template<Declaration.Fairness> fairness(String word) {
        return new NameParser(tokens).path().map(path -> new Declaration.Fairness(word.equals("rare"), path));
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

    private Template<PropertyExpression> implication(int depth) {
        Template<PropertyExpression> left =
                joined(Operator.OR, "or", () -> joined(Operator.AND, "and", () -> unary(depth)));
        return tokens.accept("implies") ? applied(Operator.IMPLIES, List.of(left, implication(depth + 1))) : left;
    }

    private Template<PropertyExpression> joined(
            Operator operator, String word, Supplier<Template<PropertyExpression>> part) {
        List<Template<PropertyExpression>> parts = tokens.separated(word, part);
        return parts.size() == 1 ? parts.getFirst() : applied(operator, parts);
    }

    private static Template<PropertyExpression> applied(Operator operator, List<Template<PropertyExpression>> parts) {
        return Template.<PropertyExpression>list(parts).map(all -> apply(operator, all));
    }

    private static PropertyExpression apply(Operator operator, List<PropertyExpression> parts) {
        return new Applied(
                operator, parts.stream().map(PropertyParser::unbracketed).toList());
    }

    private static PropertyExpression junction(boolean needsAll, List<PropertyExpression> parts, Location location) {
        return switch (parts.size()) {
            case 0 -> new PropertyExpression.Atom(Expression.junction(needsAll, List.of(), location));
            case 1 -> parts.getFirst();
            default -> apply(needsAll ? Operator.AND : Operator.OR, parts);
        };
    }

    private Template<PropertyExpression> unary(int depth) {
        Location start = tokens.location();
        Limit.NESTING.check(depth, start);
        if (tokens.accept("not")) {
            return applied(Operator.NOT, List.of(unary(depth + 1)));
        }
        if (tokens.accept("(")) {
            Template<PropertyExpression> inner = implication(depth + 1);
            if (!tokens.accept(")")) {
                throw misplaced("')'");
            }
            return inner;
        }
        if (Lookahead.atQuantifier(tokens)) {
            boolean needsAll = tokens.at("all");
            return new LoopParser(tokens)
                    .quantifiedFormula(() -> implication(depth + 1))
                    .map(parts -> junction(needsAll, parts, start));
        }
        for (Operator prefix : PREFIXES) {
            if (acceptPrefix(prefix.name())) {
                return applied(prefix, List.of(unary(depth + 1)));
            }
        }
        if ((tokens.at("E") || tokens.at("A"))
                && tokens.following().is("[")
                && !tokens.peek(3).is("]")) {
            return until(depth);
        }
        if (acceptPrefix("in")) {
            Template<Name> name = new NameParser(tokens).indexed();
            return scope -> junction(
                    false,
                    scope.configurations(name.in(scope)).stream()
                            .<PropertyExpression>map(
                                    configuration -> new PropertyExpression.In(configuration, name.in(scope)))
                            .toList(),
                    start);
        }
        if (tokens.at(PropertyExpression.Deadlock.WORD) && !ExpressionParser.continuesTerm(tokens.following())) {
            Name word = tokens.name();
            return scope -> new PropertyExpression.Deadlock(word.in(scope));
        }
        ExpressionParser atoms = new ExpressionParser(tokens);
        return atoms.atom(() -> tokens.at(SourceToken.Kind.STRING) ? quoted()::in : atoms.term(), depth)
                .map(test -> test instanceof Expression.Marked(Reference path)
                                && path.location().equals(start)
                        ? new PropertyExpression.Atom(test)
                        : bracketed(asProperty(test)));
    }

    /** Turns the formula of a named condition into what the same text would be in a property. */
    private static PropertyExpression asProperty(Expression formula) {
        return switch (formula) {
            case Expression.Not(Expression operand) -> apply(Operator.NOT, List.of(asProperty(operand)));
            case Expression.And(List<Expression> parts) ->
                apply(Operator.AND, Lists.transform(parts, PropertyParser::asProperty));
            case Expression.Or(List<Expression> parts, boolean isImplication)
            when isImplication ->
                apply(
                        Operator.IMPLIES,
                        List.of(
                                asProperty(((Expression.Not) parts.getFirst()).operand()),
                                asProperty(parts.getLast())));
            case Expression.Or(List<Expression> parts, boolean _) ->
                apply(Operator.OR, Lists.transform(parts, PropertyParser::asProperty));
            case Expression.Marked _, Expression.Comparison _ -> new PropertyExpression.Atom(formula);
        };
    }

    private Template<PropertyExpression> until(int depth) {
        Operator operator = tokens.take().is("E") ? Operator.EU : Operator.AU;
        tokens.expect("[");
        Template<PropertyExpression> through = implication(depth + 1);
        tokens.expect("U");
        Template<PropertyExpression> goal = implication(depth + 1);
        tokens.expect("]");
        return applied(operator, List.of(through, goal));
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
                        || (startsDeclaration(next) && !tokens.peek(operand + 2).is(":"));
            }
        }
    }

    private boolean startsDeclaration(SourceToken token) {
        return keywords.stream().anyMatch(token::is)
                && !NEVER_DECISIVE.contains(token.text())
                && !(token.is("allow") && keywords.contains("anytime"));
    }

    private static boolean isLink(SourceToken token) {
        return LINKS.stream().anyMatch(token::is);
    }

    private static boolean startsOperand(SourceToken token) {
        return switch (token.kind()) {
            case NAME, NUMBER, STRING -> true;
            case KEYWORD, SIGN, END -> token.is("not") || token.is("(") || token.is("all");
        };
    }
}
