package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;

/** A cursor over a file's tokens, with the small phrases that all parsers share. Not thread-safe. */
final class Tokens {
    private final Lexer lexer;
    private SourceToken current;

    /** Those that have been read ahead, of which the first {@link #passed} have been taken. */
    private final List<SourceToken> ahead = new ArrayList<>();

    private int passed;

    private long taken;
    private int nesting;
    private SizeUses sizeUses = new SizeUses();

    /** Receives each name that is taken, unless it is null. */
    private @Nullable Set<String> nameCollector;

    /** Receives each token that is taken, unless it is null. */
    private @Nullable List<SourceToken> recorder;

    Tokens(String file, byte[] bytes) {
        lexer = new Lexer(file, bytes);
        current = lexer.next();
    }

    boolean at(SourceToken.Kind kind) {
        return current.kind() == kind;
    }

    boolean at(String word) {
        return current.is(word);
    }

    boolean atOneOf(Set<String> words) {
        return !at(SourceToken.Kind.STRING) && words.contains(current.text());
    }

    String text() {
        return current.text();
    }

    /** Counts the tokens that have been taken, and a long one as several. */
    long taken() {
        return taken;
    }

    /** Parses something one level deeper, among loops and numbers. */
    <T> T nested(Supplier<T> parser) {
        Limit.NESTING.check(++nesting, location());
        T parsed = parser.get();
        nesting--;
        return parsed;
    }

    /** Starts a new record of the names that decide sizes. */
    SizeUses collectSizeUses() {
        sizeUses = new SizeUses();
        return sizeUses;
    }

    /** Parses an index, a range or a test of numbers. */
    <T> T sizing(Supplier<T> parser) {
        return collectingNames(sizeUses.names(), parser);
    }

    /** Parses an argument of an instance. */
    <T> T argument(Name module, int position, Supplier<T> parser) {
        Set<String> names = new HashSet<>();
        T parsed = collectingNames(names, parser);
        if (!names.isEmpty()) {
            sizeUses.arguments().add(new SizeUses.Argument(module.text(), position, names));
        }
        return parsed;
    }

    private <T> T collectingNames(Set<String> names, Supplier<T> parser) {
        Set<String> outer = nameCollector;
        nameCollector = names;
        T parsed = parser.get();
        nameCollector = outer;
        return parsed;
    }

    /** Parses something, and adds its tokens to a list. */
    <T> T recording(List<SourceToken> tokens, Supplier<T> parser) {
        List<SourceToken> outer = recorder;
        recorder = tokens;
        T parsed = parser.get();
        recorder = outer;
        if (outer != null) {
            outer.addAll(tokens);
        }
        return parsed;
    }

    /** Whether the bracket or parenthesis that opens here has such a token inside it. */
    boolean encloses(Predicate<SourceToken> wanted) {
        return encloses(wanted, Integer.MAX_VALUE);
    }

    /** The same, without looking into further brackets. */
    boolean enclosesAtTopLevel(Predicate<SourceToken> wanted) {
        return encloses(wanted, 1);
    }

    private boolean encloses(Predicate<SourceToken> wanted, int deepest) {
        for (int distance = 1, depth = 1; depth > 0; distance++) {
            SourceToken token = peek(distance);
            if (depth <= deepest && wanted.test(token)) {
                return true;
            } else if (token.is("[") || token.is("(")) {
                Limit.NESTING.check(depth++ - 1, token.location());
            } else if (token.is("]") || token.is(")") || token.kind() == SourceToken.Kind.END) {
                depth--;
            }
        }
        return false;
    }

    Location location() {
        return current.location();
    }

    SourceToken take() {
        SourceToken token = current;
        taken += 1 + token.text().length() / Name.CHARACTERS_PER_TOKEN;
        if (nameCollector != null && token.kind() == SourceToken.Kind.NAME) {
            nameCollector.add(token.text());
        }
        if (recorder != null) {
            recorder.add(token);
        }
        current = following();
        if (++passed == ahead.size()) {
            ahead.clear();
            passed = 0;
        }
        return token;
    }

    /** Returns the token after the current one. */
    SourceToken following() {
        return peek(1);
    }

    /** Returns the token after the current one and any brackets that follow it. */
    SourceToken afterIndices() {
        for (int distance = 1, depth = 0; ; distance++) {
            SourceToken token = peek(distance);
            if (token.is("[")) {
                Limit.NESTING.check(depth++, token.location());
            } else if (depth == 0 || token.kind() == SourceToken.Kind.END) {
                return token;
            } else if (token.is("]")) {
                depth--;
            }
        }
    }

    /** Returns the token so many after the current one. */
    SourceToken peek(int distance) {
        while (ahead.size() < passed + distance) {
            ahead.add(lexer.next());
        }
        return ahead.get(passed + distance - 1);
    }

    boolean accept(String word) {
        boolean found = at(word);
        if (found) {
            take();
        }
        return found;
    }

    /** Takes one of some keywords or signs and returns it. */
    String expect(String... words) {
        return expect(Arrays.asList(words));
    }

    String expect(List<String> words) {
        for (String word : words) {
            if (accept(word)) {
                return word;
            }
        }
        String choices = words.stream().collect(Collectors.joining("', '", words.size() > 1 ? "one of '" : "'", "'"));
        String hint = at(SourceToken.Kind.NAME) ? Spelling.suggestion(current.text(), words) : "";
        throw new ModelException(location(), "expected " + choices + " but found " + current.describe() + hint);
    }

    /** Refuses a file whose first word is not even near one of these. It does not quote that word, which may be a secret. */
    void requireStart(List<String> words) {
        boolean isWord = at(SourceToken.Kind.NAME) || at(SourceToken.Kind.NUMBER) || at(SourceToken.Kind.STRING);
        if (isWord
                && words.stream().noneMatch(this::at)
                && Spelling.suggestion(current.text(), words).isEmpty()) {
            throw new ModelException(
                    location(), "expected one of '" + String.join("', '", words) + "' but found another word");
        }
    }

    ModelException unexpected(String wanted) {
        return unexpected(wanted, "");
    }

    /** The advice is appended as it is. */
    ModelException unexpected(String wanted, String advice) {
        return new ModelException(location(), "expected " + wanted + " but found " + current.describe() + advice);
    }

    Name name() {
        return text(SourceToken.Kind.NAME, "a name");
    }

    /** Returns the current token as a name, without taking it. */
    Name upcomingName() {
        return new Name(text(), location());
    }

    Name string() {
        return text(SourceToken.Kind.STRING, "a file name in double quotes");
    }

    private Name text(SourceToken.Kind kind, String wanted) {
        if (!at(kind)) {
            throw unexpected(wanted);
        }
        SourceToken token = take();
        return new Name(token.text(), token.location());
    }

    /** Reads one item or more, with a separator between them. */
    <T> List<T> separated(String separator, Supplier<T> item) {
        List<T> items = new ArrayList<>();
        do {
            items.add(item.get());
        } while (accept(separator));
        return items;
    }

    /** Reads a list in parentheses, if one follows. */
    <T> List<T> parenthesized(Supplier<T> item) {
        if (!accept("(")) {
            return List.of();
        }
        List<T> items = separated(",", item);
        expect(")");
        return items;
    }
}
