package org.reachline.model.language.syntax;

import org.reachline.model.Location;

/** One word or sign of a file. The text of a name or string is in NFC. */
record SourceToken(Kind kind, String text, Location location) {
    enum Kind {
        NAME,
        KEYWORD,
        NUMBER,
        STRING,
        SIGN,
        END
    }

    /** Whether this is a sign or a word, which need not be a reserved one. */
    boolean is(String word) {
        return kind != Kind.STRING && text.equals(word);
    }

    String describe() {
        return switch (kind) {
            case END -> "the end of the file";
            case KEYWORD -> "the reserved word '" + text + "'";
            case STRING -> '"' + text + '"';
            case SIGN ->
                text.equals("-")
                        ? "'-'; an arrow is '->', numbers are never negative, and formulas only add"
                        : "'" + text + "'";
            case NAME, NUMBER -> "'" + text + "'";
        };
    }
}
