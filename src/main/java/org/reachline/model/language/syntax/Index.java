package org.reachline.model.language.syntax;

/**
 * What stands between the brackets of a name, and what a loop variable holds.
 *
 * @param text the digits of a number, or the name of a value of an enumeration or a mode
 * @param number that number, or the value's position in its list, from 0
 */
public record Index(String text, int number) {
    public static Index of(int number) {
        return new Index(Integer.toString(number), number);
    }

    public boolean isNamed() {
        return !Lexer.isDigit(text.charAt(0));
    }
}
