package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.ClockUnit;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.BlockOptions;

/** Parses one file. Throws {@link ModelException} at the first fault. */
public final class FileParser {
    private static final List<String> KEYWORDS = List.of(
            "import",
            "module",
            "configuration",
            "switch",
            "urgent",
            "initial",
            "firing",
            "timing",
            "constant",
            "allow",
            "deny",
            "property",
            "fair",
            "rare",
            "unit",
            "type",
            "mode",
            "condition",
            "for",
            "if");

    /** What a loop needs in order to run cannot be declared by one. */
    private static final Set<String> OUTERMOST =
            Set.of("import", "module", "constant", "unit", "type", "mode", "condition");

    private final Tokens tokens;
    private final NameParser names;

    private FileParser(Tokens tokens) {
        this.tokens = tokens;
        this.names = new NameParser(tokens);
    }

    public static List<Statement> parse(String file, byte[] bytes) {
        FileParser parser = new FileParser(new Tokens(file, bytes));
        parser.tokens.requireStart(KEYWORDS);
        List<Statement> statements = new ArrayList<>();
        while (!parser.tokens.at(SourceToken.Kind.END)) {
            parser.addStatement(statements);
        }
        return statements;
    }

    static ModelException insideBlock(String keyword, Location location) {
        return new ModelException(location, "'" + keyword + "' cannot stand inside 'for' or 'if'");
    }

    private void addStatement(List<Statement> statements) {
        Location start = tokens.location();
        String keyword = tokens.expect(KEYWORDS);
        if (keyword.equals("for") || keyword.equals("if")) {
            new LoopParser(tokens)
                    .blocks(keyword, this::block)
                    .forEach(block -> statements.add(new Statement.Block(block.scopes(), block.body())));
        } else {
            statements.add(statement(new Name(keyword, start)));
        }
    }

    private List<Statement> block() {
        tokens.expect("{");
        List<Statement> statements = new ArrayList<>();
        while (!tokens.accept("}")) {
            if (tokens.atOneOf(OUTERMOST)) {
                throw insideBlock(tokens.text(), tokens.location());
            }
            addStatement(statements);
        }
        return statements;
    }

    private Statement statement(Name keyword) {
        return switch (keyword.text()) {
            case "import" ->
                tokens.accept("standard")
                        ? new Statement.ImportStandard()
                        : new Statement.Import(tokens.string(), importOptions());
            case "module" -> MemberParser.module(tokens);
            case "configuration" -> MemberParser.configuration(tokens);
            case "switch" -> change(false);
            case "urgent" -> {
                tokens.expect("switch");
                yield change(true);
            }
            case "constant" -> new Statement.Constant(tokens.upcomingName(), MemberParser.assignment(tokens));
            case "unit" -> new Statement.Unit(keyword, unit());
            case "type", "mode" -> type(keyword.text().equals("mode"));
            case "condition" -> condition(tokens);
            case "allow" -> allow();
            case "fair", "rare" -> plain(new PropertyParser(tokens).fairness(keyword.text()), true);
            case "property" ->
                new Statement.Plain(
                        new PropertyParser(tokens)
                                .property(Stream.concat(KEYWORDS.stream(), Stream.of("}"))
                                        .toList())
                                .map(List::copyOf),
                        true);
            case "deny" -> plain(names.indexed().map(Declaration.Deny::new), false);
            default ->
                plain(
                        names.indexed().map(value -> new Declaration.Setting(keyword, value)),
                        keyword.text().equals("initial"));
        };
    }

    private List<String> importOptions() {
        List<String> words = Stream.of(BlockOptions.Kind.values())
                .map(BlockOptions.Kind::word)
                .toList();
        return tokens.accept("with")
                ? tokens.separated(
                        ",", () -> tokens.expect(words) + " " + tokens.string().text())
                : List.of();
    }

    private static Statement plain(Template<? extends Declaration> line, boolean needsConfiguration) {
        return new Statement.Plain(scope -> List.of(line.in(scope)), needsConfiguration);
    }

    private ClockUnit unit() {
        ClockUnit unit = ClockUnit.of(tokens.at(SourceToken.Kind.NAME) ? "1" + tokens.text() : tokens.text())
                .orElseThrow(() -> tokens.unexpected("a time such as 1ms or 100ms, in whole microseconds,"));
        tokens.take();
        return unit;
    }

    private Statement type(boolean isMode) {
        Name name = tokens.name();
        tokens.expect("=");
        if (!isMode && (!tokens.at(SourceToken.Kind.NAME) || NumberParser.continuesRange(tokens.afterIndices()))) {
            long start = tokens.taken();
            return new Statement.Subrange(name, new LoopParser(tokens).range(), tokens.taken() - start);
        }
        return new Statement.Enumeration(name, isMode, tokens.separated(",", () -> {
            DeclaredName value = names.declared();
            List<Template<List<Statement.Assignment>>> assignments =
                    isMode ? tokens.parenthesized(() -> MemberParser.assignment(tokens)) : List.of();
            return new Statement.Value(value, assignments, tokens.taken() - value.start());
        }));
    }

    /** Reads what follows the word {@code condition}. */
    static Statement.Condition condition(Tokens tokens) {
        DeclaredName name = new NameParser(tokens).declared();
        tokens.expect("=");
        Template<Expression> formula = new ExpressionParser(tokens).formula();
        return new Statement.Condition(name, formula, tokens.taken() - name.start());
    }

    private Statement allow() {
        Template<Name> what = names.path().map(path -> new Name(path.text(), path.location()));
        if (!tokens.accept("in")) {
            return plain(what.map(name -> new Declaration.Allow(name, null)), false);
        }
        Template<Name> where = names.indexed();
        return new Statement.Plain(
                scope -> scope.configurations(where.in(scope)).stream()
                        .<Declaration>map(
                                configuration -> new Declaration.Allow(what.in(scope), configuration, where.in(scope)))
                        .toList(),
                true);
    }

    private Statement change(boolean urgent) {
        DeclaredName name = names.declared();
        tokens.expect(":");
        List<Statement.End> source = tokens.separated(",", this::end);
        boolean bothWays = tokens.accept("<->");
        if (!bothWays) {
            tokens.expect("->");
        }
        List<Statement.End> target = tokens.separated(",", this::end);
        Template<Expression> guard =
                tokens.accept("when") ? new ExpressionParser(tokens).formula() : _ -> new Expression.And(List.of());
        boolean keeps = tokens.accept("keep");
        boolean keepsAll = keeps && tokens.accept("all");
        Template<List<Name>> kept = keeps && !keepsAll ? names.declaredList(instance -> instance) : _ -> List.of();
        boolean byClock = keeps && tokens.accept("restarting");
        if (byClock) {
            tokens.expect("changed");
            tokens.expect("clocks");
        }
        return new Statement.Switch(
                name,
                source,
                target,
                bothWays,
                head -> scope -> new Declaration.Switch(
                        head.get(0),
                        head.get(1),
                        head.get(2),
                        guard.in(scope),
                        new Declaration.Keep(keepsAll, kept.in(scope), byClock),
                        urgent),
                tokens.taken() - name.start());
    }

    private Statement.End end() {
        boolean any = Lookahead.atWordAndName(tokens, "any") && tokens.accept("any");
        return new Statement.End(names.indexed(), any);
    }
}
