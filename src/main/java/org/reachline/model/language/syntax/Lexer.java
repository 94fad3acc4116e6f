package org.reachline.model.language.syntax;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntPredicate;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.memory.JobBudget;

/** Splits a UTF-8 file into tokens. Lines end in any of Unicode's line breaks, and columns count characters. Not thread-safe. */
final class Lexer {
    private static final Set<String> KEYWORDS = Set.of(
            ("import module configuration extends initial switch when keep all input output event condition or and not "
                            + "place transition on inf instance connect remove disconnect invariant firing timing")
                    .split(" "));
    private static final Set<String> PAIRS = Set.of("->", "<=", ">=", "==", "!=", "..");
    private static final String SIGNS = ",:.=+-*()[]{}<>";
    private static final String LINE_BREAKS = "\n\r\f\u000B\u0085\u2028\u2029";
    private static final int ASCII_END = 0x80;
    private static final int BYTE_ORDER_MARK = 0xFEFF;
    private static final int ZERO_WIDTH_NON_JOINER = 0x200C;
    private static final int ZERO_WIDTH_JOINER = 0x200D;
    private static final int END = -1;

    private final String file;
    private final char[] text;
    private int offset;
    private int line = 1;
    private int column = 1;

    Lexer(String file, byte[] bytes) {
        CharBuffer decoded = CharBuffer.allocate(bytes.length);
        boolean malformed = StandardCharsets.UTF_8
                .newDecoder()
                .decode(ByteBuffer.wrap(bytes), decoded, true)
                .isError();
        this.file = file;
        this.text = Arrays.copyOf(decoded.array(), decoded.position());
        if (malformed) {
            skipWhile(_ -> true);
            throw new ModelException(here(), "this is not UTF-8 text; save the file with the encoding UTF-8");
        }
    }

    SourceToken next() {
        JobBudget.spend(1);
        skipSpace();
        while (peek() == '#') {
            skipWhile(character -> !isLineBreak(character));
            skipSpace();
        }
        Location start = here();
        int first = peek();
        if (first == END) {
            return new SourceToken(SourceToken.Kind.END, "", start);
        }
        if (first == '"') {
            return string(start);
        }
        if (isDigit(first)) {
            return new SourceToken(SourceToken.Kind.NUMBER, number(start), start);
        }
        if (first < ASCII_END ? continuesAsciiName(first) : Character.isUnicodeIdentifierStart(first)) {
            String word = word(start);
            if (startsPlcTime(word)) {
                throw new ModelException(
                        start, "write a time without '" + word + "#', as in 350ms; '#' starts a comment");
            }
            return new SourceToken(
                    KEYWORDS.contains(word) ? SourceToken.Kind.KEYWORD : SourceToken.Kind.NAME, word, start);
        }
        return sign(start);
    }

    /** Whether the word just read begins a time such as {@code T#350ms}, whose value would be lost as a comment. */
    private boolean startsPlcTime(String word) {
        return peek() == '#'
                && (word.equalsIgnoreCase("T") || word.equalsIgnoreCase("TIME"))
                && offset + 1 < text.length
                && isDigit(text[offset + 1]);
    }

    private SourceToken string(Location start) {
        advance();
        int from = offset;
        skipWhile(character -> character != '"' && !isLineBreak(character));
        String content = Normalizer.normalize(textSince(from, start), Normalizer.Form.NFC);
        if (peek() != '"') {
            throw new ModelException(start, "this string has no closing '\"' on its line");
        }
        advance();
        return new SourceToken(SourceToken.Kind.STRING, content, start);
    }

    private SourceToken sign(Location start) {
        int length = signLength();
        if (length == 1 && SIGNS.indexOf(text[offset]) < 0) {
            throw new ModelException(start, StrayCharacters.explain(peek()));
        }
        offset += length;
        column += length;
        return new SourceToken(SourceToken.Kind.SIGN, new String(text, offset - length, length), start);
    }

    private int signLength() {
        if (offset + 1 == text.length || "->=.".indexOf(text[offset + 1]) < 0) {
            return 1;
        }
        String next = new String(text, offset, Math.min(3, text.length - offset));
        return next.equals("<->") ? 3 : PAIRS.contains(next.substring(0, 2)) ? 2 : 1;
    }

    /** A time has letters after its digits, and may have a decimal point. */
    private String number(Location start) {
        String number = word(start);
        while (peek() == '.' && offset + 1 < text.length && isDigit(text[offset + 1])) {
            advance();
            number += "." + word(start);
            Limit.NAME_LENGTH.check(number.length(), start);
        }
        return number;
    }

    /** Most words are ASCII, which needs neither Unicode's tables nor normalising. */
    private String word(Location start) {
        int from = offset;
        while (offset < text.length && continuesAsciiName(text[offset])) {
            offset++;
        }
        column += offset - from;
        if (peek() < ASCII_END) {
            return textSince(from, start);
        }
        skipWhile(Lexer::continuesName);
        return Normalizer.normalize(textSince(from, start), Normalizer.Form.NFC);
    }

    private String textSince(int from, Location start) {
        Limit.NAME_LENGTH.check(offset - from, start);
        return new String(text, from, offset - from);
    }

    private void skipSpace() {
        while (isSpace(peek())) {
            advance();
        }
    }

    private void skipWhile(IntPredicate accepted) {
        while (peek() != END && accepted.test(peek())) {
            advance();
        }
    }

    private void advance() {
        int character = peek();
        offset += Character.charCount(character);
        // Editors do not number a page break as a line.
        if (isLineBreak(character) && character != '\f' && !(character == '\r' && peek() == '\n')) {
            line++;
            column = 1;
        } else if (character != BYTE_ORDER_MARK) {
            column++;
        }
    }

    private int peek() {
        return offset < text.length ? Character.codePointAt(text, offset) : END;
    }

    private Location here() {
        return new Location(file, line, column);
    }

    private static boolean isSpace(int character) {
        if (character >= ' ' && character < ASCII_END) {
            return character == ' ';
        }
        return isLineBreak(character)
                || Character.isWhitespace(character)
                || Character.isSpaceChar(character)
                || character == BYTE_ORDER_MARK;
    }

    private static boolean isLineBreak(int character) {
        return LINE_BREAKS.indexOf(character) >= 0;
    }

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    private static boolean continuesAsciiName(int character) {
        return (character >= 'a' && character <= 'z')
                || (character >= 'A' && character <= 'Z')
                || character == '_'
                || isDigit(character);
    }

    /** The JDK also admits invisible control characters to identifiers; Unicode admits only the two joiners. */
    private static boolean continuesName(int character) {
        return (Character.isUnicodeIdentifierPart(character) && !Character.isIdentifierIgnorable(character))
                || character == ZERO_WIDTH_JOINER
                || character == ZERO_WIDTH_NON_JOINER;
    }
}
