package org.reachline.model.language.diagnostic;

/** Shortens users' text for a summary. */
public final class Excerpts {
    private Excerpts() {}

    /** Returns at most this many characters of a text, and an ellipsis if there are more. */
    public static String of(String text, int most) {
        return text.codePointCount(0, text.length()) <= most
                ? text
                : text.substring(0, text.offsetByCodePoints(0, most)) + "...";
    }
}
