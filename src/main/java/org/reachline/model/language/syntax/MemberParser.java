package org.reachline.model.language.syntax;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses what stands between the braces of a module or configuration. Use once. */
final class MemberParser {
    private static final List<String> IN_MODULES = List.of(
            "input",
            "output",
            "place",
            "transition",
            "anytime",
            "instance",
            "connect",
            "invariant",
            "property",
            "fair",
            "rare",
            "condition",
            "allow",
            "for",
            "if",
            "}");
    private static final List<String> IN_CONFIGURATIONS =
            List.of("instance", "connect", "remove", "disconnect", "invariant", "property", "set", "for", "if", "}");

    private final Tokens tokens;
    private final NameParser names;
    private final List<String> keywords;
    private final List<Statement.Condition> conditions = new ArrayList<>();
    private final List<Template<List<Statement.Assignment>>> assignments = new ArrayList<>();

    private MemberParser(Tokens tokens, List<String> keywords) {
        this.tokens = tokens;
        this.names = new NameParser(tokens);
        this.keywords = keywords;
    }

    /** Reads what follows the word {@code module}. */
    static Statement.ModuleType module(Tokens tokens) {
        long start = tokens.taken();
        SizeUses sizes = tokens.collectSizeUses();
        Name name = tokens.name();
        List<Name> parameters = tokens.parenthesized(tokens::name);
        MemberParser parser = new MemberParser(tokens, IN_MODULES);
        Template<List<Member>> members = parser.body(true);
        var _ = tokens.collectSizeUses();
        return new Statement.ModuleType(name, parameters, members, parser.conditions, sizes, tokens.taken() - start);
    }

    /** Reads what follows the word {@code configuration}. */
    static Statement.Configuration configuration(Tokens tokens) {
        MemberParser parser = new MemberParser(tokens, IN_CONFIGURATIONS);
        DeclaredName name = parser.names.declared();
        Template<Name> base = tokens.accept("extends") ? parser.names.indexed() : null;
        Template<List<Member>> members = parser.body(true);
        return new Statement.Configuration(name, base, parser.assignments, members, tokens.taken() - name.start());
    }

    /** Reads {@code NAME = number}, where the name may stand for an array. */
    static Template<List<Statement.Assignment>> assignment(Tokens tokens) {
        DeclaredName declared = new NameParser(tokens).declared();
        tokens.expect("=");
        Template<Operand> value = new NumberParser(tokens).number();
        return declared.each(tokens, (name, scope) -> new Statement.Assignment(name, value, scope));
    }

    private Template<List<Member>> body(boolean outermost) {
        tokens.expect("{");
        List<Template<List<Member>>> members = new ArrayList<>();
        while (!tokens.accept("}")) {
            Location start = tokens.location();
            String keyword = tokens.expect(keywords);
            if (!outermost && (keyword.equals("condition") || keyword.equals("set"))) {
                throw FileParser.insideBlock(keyword, start);
            }
            switch (keyword) {
                case "condition" -> conditions.add(FileParser.condition(tokens));
                case "set" -> assignments.addAll(tokens.separated(",", () -> assignment(tokens)));
                case "for", "if" ->
                    new LoopParser(tokens)
                            .blocks(keyword, () -> body(false))
                            .forEach(block -> members.add(scope -> block.scopes().in(scope).stream()
                                    .flatMap(turn -> block.body().in(turn).stream())
                                    .toList()));
                default -> members.add(membersAfter(keyword));
            }
        }
        return Template.concatenated(members);
    }

    private Template<List<Member>> membersAfter(String keyword) {
        return switch (keyword) {
            case "input" -> inputs();
            case "output" -> output();
            case "place" -> Template.concatenated(tokens.separated(",", this::place));
            case "transition" -> new TransitionParser(tokens).transition(false);
            case "anytime" -> {
                tokens.expect("transition");
                yield new TransitionParser(tokens).transition(true);
            }
            case "instance" -> instance();
            case "connect" -> connections();
            case "remove" -> removals();
            case "property" ->
                new PropertyParser(tokens)
                        .property(keywords)
                        .map(all -> Lists.transform(all, Member.LocalProperty::new));
            case "fair", "rare" ->
                new PropertyParser(tokens).fairness(keyword).map(line -> List.of(new Member.LocalFairness(line)));
            case "allow" -> {
                tokens.expect("never_fires");
                tokens.expect("for");
                yield names.declaredList(Member.MayNeverFire::new);
            }
            case "disconnect" -> connection(source()).map(dropped -> List.of(new Member.Disconnection(dropped)));
            case "invariant" -> {
                DeclaredName declared = nameBefore(":");
                Template<Expression> formula = new ExpressionParser(tokens).formula();
                yield declared.each(tokens, (name, scope) -> new Member.Invariant(name, formula.in(scope)));
            }
            default -> throw new IllegalArgumentException(keyword);
        };
    }

    private Template<List<Member>> instance() {
        DeclaredName declared = nameBefore(":");
        Name module = tokens.name();
        List<Template<Operand>> arguments = new ArrayList<>();
        if (tokens.accept("(")) {
            do {
                arguments.add(tokens.argument(module, arguments.size(), new NumberParser(tokens)::index));
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        return declared.each(tokens, (name, scope) -> {
            List<Operand> written = Template.<Operand>list(arguments).in(scope);
            return new Member.Instance(
                    name,
                    scope.module(module.in(scope), written),
                    written.stream()
                            .map(number -> number instanceof Reference alone
                                    ? NumberParser.variableOr(_ -> alone).in(scope)
                                    : number)
                            .toList());
        });
    }

    private Template<List<Member>> removals() {
        if (tokens.accept("invariant")) {
            return names.declaredList(Member.InvariantRemoval::new);
        }
        if (PropertyParser.atMember(tokens) && tokens.accept("property")) {
            return names.declaredList(Member.PropertyRemoval::new);
        }
        return names.declaredList(Member.Removal::new);
    }

    private Template<List<Member>> inputs() {
        boolean required = tokens.accept("required");
        if (required && tokens.at("condition")) {
            throw new ModelException(
                    tokens.location(), "only an event can be 'required', since a condition is never lost");
        }
        Member.Signal signal = signal();
        return names.declaredList(name -> new Member.Input(name, signal, required));
    }

    private Template<List<Member>> output() {
        Member.Signal signal = signal();
        DeclaredName declared = nameBefore("=");
        if (signal == Member.Signal.CONDITION) {
            Template<Member.Condition> value = new GuardParser(tokens).guard();
            return declared.each(tokens, (name, scope) -> new Member.ConditionOutput(name, value.in(scope)));
        }
        Template<List<Reference>> sources = Template.concatenated(tokens.separated("or", this::eventSources));
        return declared.each(tokens, (name, scope) -> new Member.EventOutput(name, sources.in(scope)));
    }

    private Template<List<Reference>> eventSources() {
        return Lookahead.atLoop(tokens, "any") && tokens.accept("any")
                ? new LoopParser(tokens).quantified(names::reference)
                : names.reference().map(List::of);
    }

    private Template<List<Member>> place() {
        DeclaredName declared = names.declared();
        Template<Operand> initial = tokens.accept("=")
                ? new NumberParser(tokens).number()
                : _ -> new Numeral(0, declared.array().location());
        return declared.each(tokens, (name, scope) -> new Member.Place(name, initial.in(scope)));
    }

    private Template<List<Member>> connections() {
        Template<Reference> source = source();
        return Template.list(tokens.separated(",", () -> connection(source)));
    }

    private Template<Member.Connection> connection(Template<Reference> source) {
        Template<Reference> target = names.reference();
        return scope -> new Member.Connection(source.in(scope), target.in(scope));
    }

    private Template<Reference> source() {
        Template<Reference> source = names.reference();
        tokens.expect("->");
        return source;
    }

    private Member.Signal signal() {
        return tokens.expect("event", "condition").equals("event") ? Member.Signal.EVENT : Member.Signal.CONDITION;
    }

    private DeclaredName nameBefore(String sign) {
        DeclaredName name = names.declared();
        tokens.expect(sign);
        return name;
    }
}
