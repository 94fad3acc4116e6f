package org.reachline.check.report;

import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.CharacterEscapes;
import com.fasterxml.jackson.core.io.SerializedString;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps users' text from acting on a terminal or breaking a file. Unsafe are control characters, those that change the
 * direction of text or end a line, half a surrogate pair, and the two characters that XML forbids.
 */
public final class Printable {
    private static final String REPLACEMENT = "\uFFFD";

    private Printable() {}

    /** Replaces every unsafe character, line breaks included. */
    public static String line(String text) {
        return replace(text, Printable::isUnsafe, _ -> REPLACEMENT);
    }

    /** Replaces every unsafe character but the line feed and the tab. */
    public static String lines(String text) {
        return replace(text, point -> isUnsafe(point) && point != '\n' && point != '\t', _ -> REPLACEMENT);
    }

    /** Escapes the unsafe characters in one line of JSON. Half a pair is replaced, since strict readers refuse it. */
    static String json(String json) {
        return replace(json, Printable::isUnsafe, point -> isHalf(point) ? REPLACEMENT : escape(point));
    }

    /** Returns what makes a generator of JSON escape the unsafe characters too. */
    static CharacterEscapes jsonEscapes() {
        return JsonEscapes.INSTANCE;
    }

    private static final class JsonEscapes extends CharacterEscapes {
        static final JsonEscapes INSTANCE = new JsonEscapes();

        private static final long serialVersionUID = 1;
        private static final int DELETE = 0x7F;

        private final int[] ascii = standardAsciiEscapesForJSON();

        JsonEscapes() {
            ascii[DELETE] = ESCAPE_STANDARD;
        }

        @Override
        public int[] getEscapeCodesForAscii() {
            return ascii;
        }

        /** It is asked about each half of a whole pair as well, and the generator escapes those by itself. */
        @Override
        public @Nullable SerializableString getEscapeSequence(int character) {
            return isUnsafe(character) && !isHalf(character) ? new SerializedString(escape(character)) : null;
        }
    }

    private static String escape(int point) {
        return "\\u%04X".formatted(point);
    }

    private static String replace(String text, IntPredicate unsafe, IntFunction<String> replacement) {
        int plain = 0;
        while (plain < text.length() && text.charAt(plain) >= ' ' && text.charAt(plain) <= '~') {
            plain++;
        }
        if (text.substring(plain).codePoints().noneMatch(unsafe)) {
            return text;
        }
        StringBuilder safe = new StringBuilder(text.length());
        text.codePoints().forEach(point -> {
            if (unsafe.test(point)) {
                safe.append(replacement.apply(point));
            } else {
                safe.appendCodePoint(point);
            }
        });
        return safe.toString();
    }

    private static boolean isUnsafe(int point) {
        return Character.isISOControl(point)
                || isHalf(point)
                || point == 0x061C
                || point == 0x200E
                || point == 0x200F
                || (point >= 0x2028 && point <= 0x202E)
                || (point >= 0x2066 && point <= 0x2069)
                || point == 0xFFFE
                || point == 0xFFFF;
    }

    private static boolean isHalf(int point) {
        return point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE;
    }
}
