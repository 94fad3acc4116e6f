package org.reachline.model.language.syntax;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;

/** A cursor over a file's tokens, with the small phrases that all parsers share. Not thread-safe. */
final class Tokens {
    private final Lexer lexer;
    private SourceToken current;

    /** Those that have been read ahead, of which the first {@link #passed} have been taken. */
    private final List<SourceToken> ahead = new ArrayList<>();

    private int passed;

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

    Location location() {
        return current.location();
    }

    SourceToken take() {
        SourceToken taken = current;
        current = following();
        if (++passed == ahead.size()) {
            ahead.clear();
            passed = 0;
        }
        return taken;
    }

    /** Returns the token after the current one. */
    SourceToken following() {
        return peek(1);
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
        for (String word : words) {
            if (accept(word)) {
                return word;
            }
        }
        String choices =
                Arrays.stream(words).collect(Collectors.joining("', '", words.length > 1 ? "one of '" : "'", "'"));
        String hint = at(SourceToken.Kind.NAME) ? Spelling.suggestion(current.text(), List.of(words)) : "";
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

    /** Reads {@code NAME [ "." NAME ]}. */
    Reference reference() {
        Name first = name();
        return new Reference(accept(".") ? List.of(first, name()) : List.of(first));
    }

    /** Reads an integer, or the name of a parameter or constant. */
    Operand numeralOrName() {
        if (at(SourceToken.Kind.NAME)) {
            return new Reference(List.of(name()));
        }
        if (!at(SourceToken.Kind.NUMBER)) {
            throw unexpected("a name or a number");
        }
        Integer value = Ints.tryParse(current.text());
        if (value == null) {
            throw unexpected("a whole number from 0 to " + Integer.MAX_VALUE);
        }
        return new Numeral(value, take().location());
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
