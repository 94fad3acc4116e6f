package org.reachline.model.language.syntax;

import java.util.Objects;

/** Explains a character that starts no token, with the fix where habit or a word processor is the likely cause. */
final class StrayCharacters {
    private StrayCharacters() {}

    static String explain(int character) {
        String code = "U+%04X %s".formatted(character, Objects.toString(Character.getName(character), "(unassigned)"));
        boolean visible = !Character.isISOControl(character) && !Character.isIdentifierIgnorable(character);
        return "unexpected character " + (visible ? "'" + Character.toString(character) + "' (" + code + ")" : code)
                + hint(character);
    }

    private static String hint(int character) {
        return switch (character) {
            case 0 -> "; the file is binary or UTF-16, and must be UTF-8 text";
            case ';' -> "; declarations need no separator";
            case '/' -> "; a comment starts with '#'";
            case '→', '–', '—' -> "; an arrow is '->'";
            case '\'', '‘', '’', '“', '”', '„' -> "; a string stands in straight double quotes";
            case '&', '|', '!' -> "; write 'and', 'or' and 'not'";
            default -> "";
        };
    }
}
