package org.reachline.model.language.iec.st;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** The tokens of a piece of Structured Text, in upper case, and a position among them. Not thread-safe. */
public final class StLexer {
    private static final String NAME = "[\\p{L}_][\\p{L}\\p{N}_]*+";
    private static final String STRING = "'(?:\\$.|[^'$]++)*+'|\"(?:\\$.|[^\"$]++)*+\"";
    private static final String NUMBER = "\\d[\\d_]*+(?:#\\w++|\\.\\d[\\d_]*+(?:E[-+]?\\d++)?|E[-+]?\\d++)?";
    private static final Pattern TOKEN = Pattern.compile(
            "[\\s\\u00A0]++|\\(\\*.*?\\*\\)|/\\*.*?\\*/|//[^\\r\\n]*+|\\{[^}]*+}|(?<token>"
                    + String.join(
                            "|",
                            "L?T(?:IME)?#[-+]?(?:\\w|\\.(?=\\d))++",
                            "L?(?:D|DT|DATE|TOD|TIME_OF_DAY|DATE_AND_TIME)#[-\\d:.]++",
                            NAME + "(?:::" + NAME + ")*+(?:#\\s*+[-+]?(?:" + STRING + "|" + NUMBER + "|" + NAME + "))?",
                            NUMBER,
                            STRING,
                            "(?<unclosed>\\(\\*|/\\*|[{'\"])",
                            ":=|=>|<>|<=|>=|\\*\\*|\\.\\.|.")
                    + ")",
            Pattern.DOTALL);
    private static final Pattern PLAIN_NAME = Pattern.compile(NAME + "(?:::" + NAME + ")*+");
    private static final String END = "";

    private final List<String> tokens = new ArrayList<>();
    private final List<Location> locations = new ArrayList<>();
    private int position;
    private int nesting;

    /** The lines of the text count on from its start, unless it is an attribute's value. */
    public StLexer(String text, Location start, boolean hasOwnLines) {
        Location location = start;
        for (Matcher next = TOKEN.matcher(upper(text)); next.find(); ) {
            if (next.group("unclosed") != null) {
                throw new ModelException(location, "the " + next.group() + " in Structured Text is never closed");
            }
            if (next.group("token") != null) {
                tokens.add(next.group());
                locations.add(location);
            }
            int lines = (int)
                    next.group().chars().filter(character -> character == '\n').count();
            if (hasOwnLines && lines > 0) {
                location = new Location(start.file(), location.line() + lines, 1);
            }
        }
        tokens.add(END);
        locations.add(location);
    }

    /** Names ignore case, so they are compared in this form. */
    public static String upper(String name) {
        return name.toUpperCase(Locale.ROOT);
    }

    /** Returns a name in upper case, without its package. */
    public static String simpleName(String qualified) {
        return upper(qualified.substring(qualified.lastIndexOf(':') + 1).strip());
    }

    static boolean isName(String token) {
        return PLAIN_NAME.matcher(token).matches();
    }

    String peek() {
        return peek(0);
    }

    String peek(int distance) {
        return tokens.get(Math.min(position + distance, tokens.size() - 1));
    }

    boolean atEnd() {
        return peek().equals(END);
    }

    boolean at(String... choices) {
        return List.of(choices).contains(peek());
    }

    String take() {
        if (atEnd()) {
            throw error("the Structured Text ends too early");
        }
        return tokens.get(position++);
    }

    boolean accept(String... choices) {
        boolean found = at(choices);
        position += found ? 1 : 0;
        return found;
    }

    void expect(String token) {
        if (!accept(token)) {
            throw unexpected("'" + token + "'");
        }
    }

    void expectEnd() {
        if (!atEnd()) {
            throw unexpected("the end");
        }
    }

    String name() {
        if (!isName(peek())) {
            throw unexpected("a name");
        }
        return take();
    }

    <T> T nested(Supplier<T> parser) {
        Limit.NESTING.check(++nesting, location());
        T parsed = parser.get();
        nesting--;
        return parsed;
    }

    Location location() {
        return locations.get(position);
    }

    ModelException unexpected(String wanted) {
        return error("expected " + wanted + " in Structured Text but found "
                + (atEnd() ? "its end" : "'" + Excerpts.of(peek(), 40) + "'"));
    }

    ModelException error(String cause) {
        return new ModelException(location(), cause);
    }
}
