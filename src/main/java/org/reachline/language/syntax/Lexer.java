package org.reachline.language.syntax;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.reachline.language.diagnostic.Limit;
import org.reachline.language.diagnostic.ModelException;
import org.reachline.model.Location;

/** Splits a UTF-8 file into tokens. Lines end in LF, CRLF or CR, and columns count characters. Not thread-safe. */
final class Lexer {
    private static final Set<String> KEYWORDS = Set.of(
            ("import module configuration extends initial switch when keep all input output event condition or and not "
                            + "place transition on inf instance connect remove disconnect invariant firing timing")
                    .split(" "));
    private static final List<String> SIGNS =
            List.of("->", "<=", ">=", "==", "!=", ",", ":", ".", "=", "+", "*", "(", ")", "[", "]", "{", "}", "<", ">");
    private static final int BYTE_ORDER_MARK = 0xFEFF;
    private static final int ZERO_WIDTH_NON_JOINER = 0x200C;
    private static final int ZERO_WIDTH_JOINER = 0x200D;
    private static final int END = -1;

    private final String file;
    private final String text;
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
        this.text = decoded.flip().toString();
        if (malformed) {
            skipWhile(_ -> true);
            throw new ModelException(here(), "this is not UTF-8 text; save the file with the encoding UTF-8");
        }
    }

    Token next() {
        skipWhile(Lexer::isSpace);
        while (peek() == '#') {
            skipWhile(character -> !isLineBreak(character));
            skipWhile(Lexer::isSpace);
        }
        Location start = here();
        int first = peek();
        if (first == END) {
            return new Token(Token.Kind.END, "", start);
        }
        if (first == '"') {
            return string(start);
        }
        if (isDigit(first)) {
            return new Token(Token.Kind.NUMBER, take(Lexer::continuesName, start), start);
        }
        if (first == '_' || Character.isUnicodeIdentifierStart(first)) {
            String word = take(Lexer::continuesName, start);
            return new Token(KEYWORDS.contains(word) ? Token.Kind.KEYWORD : Token.Kind.NAME, word, start);
        }
        return sign(start);
    }

    private Token string(Location start) {
        advance();
        String content = take(character -> character != '"' && !isLineBreak(character), start);
        if (peek() != '"') {
            throw new ModelException(start, "this string has no closing '\"' on its line");
        }
        advance();
        return new Token(Token.Kind.STRING, content, start);
    }

    private Token sign(Location start) {
        for (String sign : SIGNS) {
            if (text.startsWith(sign, offset)) {
                offset += sign.length();
                column += sign.length();
                return new Token(Token.Kind.SIGN, sign, start);
            }
        }
        throw new ModelException(start, StrayCharacters.explain(peek()));
    }

    private String take(IntPredicate accepted, Location start) {
        int from = offset;
        skipWhile(accepted);
        Limit.NAME_LENGTH.check(offset - from, start);
        return Normalizer.normalize(text.substring(from, offset), Normalizer.Form.NFC);
    }

    private void skipWhile(IntPredicate accepted) {
        while (peek() != END && accepted.test(peek())) {
            advance();
        }
    }

    private void advance() {
        int character = peek();
        offset += Character.charCount(character);
        if (character == '\n' || (character == '\r' && peek() != '\n')) {
            line++;
            column = 1;
        } else if (character != BYTE_ORDER_MARK) {
            column++;
        }
    }

    private int peek() {
        return offset < text.length() ? text.codePointAt(offset) : END;
    }

    private Location here() {
        return new Location(file, line, column);
    }

    private static boolean isSpace(int character) {
        return Character.isWhitespace(character) || Character.isSpaceChar(character) || character == BYTE_ORDER_MARK;
    }

    private static boolean isLineBreak(int character) {
        return character == '\n' || character == '\r';
    }

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    /** The JDK also admits invisible control characters to identifiers; Unicode admits only the two joiners. */
    private static boolean continuesName(int character) {
        return (Character.isUnicodeIdentifierPart(character) && !Character.isIdentifierIgnorable(character))
                || character == ZERO_WIDTH_JOINER
                || character == ZERO_WIDTH_NON_JOINER;
    }
}
