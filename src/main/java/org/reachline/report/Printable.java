package org.reachline.report;

import java.util.function.IntFunction;
import java.util.function.IntPredicate;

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
        return replace(json, Printable::isUnsafe, point -> isHalf(point) ? REPLACEMENT : "\\u%04X".formatted(point));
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
