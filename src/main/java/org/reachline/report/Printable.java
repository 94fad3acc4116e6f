package org.reachline.report;

import com.google.common.base.CharMatcher;

/** Keeps users' text from acting on a terminal or breaking an XML file. */
public final class Printable {
    private static final CharMatcher UNSAFE = CharMatcher.javaIsoControl().or(CharMatcher.inRange('\uFFFE', '\uFFFF'));

    private Printable() {}

    /** Replaces every control character, line breaks included. */
    public static String line(String text) {
        return UNSAFE.replaceFrom(text, '\uFFFD');
    }

    /** Replaces every control character but the line feed. */
    public static String lines(String text) {
        return UNSAFE.and(CharMatcher.isNot('\n')).replaceFrom(text, '\uFFFD');
    }
}
