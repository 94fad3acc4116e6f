package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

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
            "rare");

    private final Tokens tokens;

    private FileParser(Tokens tokens) {
        this.tokens = tokens;
    }

    public static List<Declaration> parse(String file, byte[] bytes) {
        FileParser parser = new FileParser(new Tokens(file, bytes));
        parser.tokens.requireStart(KEYWORDS);
        List<Declaration> declarations = new ArrayList<>();
        while (!parser.tokens.at(SourceToken.Kind.END)) {
            declarations.add(parser.declaration());
        }
        return declarations;
    }

    private Declaration declaration() {
        Location start = tokens.location();
        String keyword = tokens.expect(KEYWORDS.toArray(String[]::new));
        return switch (keyword) {
            case "import" -> new Declaration.Import(tokens.string());
            case "module" -> module();
            case "configuration" ->
                new Declaration.Configuration(
                        tokens.name(),
                        tokens.accept("extends") ? tokens.name() : null,
                        new MemberParser(tokens).configurationBody());
            case "switch" -> change(false);
            case "urgent" -> {
                tokens.expect("switch");
                yield change(true);
            }
            case "constant" -> constant();
            case "allow" -> allow();
            case "fair", "rare" -> new PropertyParser(tokens).fairness(keyword);
            case "property" -> new PropertyParser(tokens).property(KEYWORDS);
            case "deny" -> new Declaration.Deny(tokens.name());
            default -> new Declaration.Setting(new Name(keyword, start), tokens.name());
        };
    }

    private Declaration allow() {
        Reference path = new PropertyParser(tokens).path();
        return new Declaration.Allow(
                new Name(path.text(), path.location()), tokens.accept("in") ? tokens.name() : null);
    }

    private Declaration constant() {
        Name name = tokens.name();
        tokens.expect("=");
        return new Declaration.Constant(name, new NumberParser(tokens).number());
    }

    private Declaration module() {
        Name name = tokens.name();
        List<Member> members = new ArrayList<>(tokens.parenthesized(() -> new Member.Parameter(tokens.name())));
        members.addAll(new MemberParser(tokens).moduleBody());
        return new Declaration.ModuleType(name, members);
    }

    private Declaration change(boolean urgent) {
        Name name = tokens.name();
        tokens.expect(":");
        Name source = tokens.name();
        tokens.expect("->");
        Name target = tokens.name();
        Expression guard =
                tokens.accept("when") ? new ExpressionParser(tokens).formula() : new Expression.And(List.of());
        boolean keeps = tokens.accept("keep");
        boolean keepsAll = keeps && tokens.accept("all");
        List<Name> kept = keeps && !keepsAll ? tokens.separated(",", tokens::name) : List.of();
        return new Declaration.Switch(name, source, target, guard, keepsAll, kept, urgent);
    }
}
