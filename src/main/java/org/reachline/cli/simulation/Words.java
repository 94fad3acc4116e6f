package org.reachline.cli.simulation;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;

/** Splits a line of the simulator. Words end at blanks and commas, but not within brackets, however deep. */
final class Words {
    private static final CharMatcher SEPARATOR = CharMatcher.whitespace().or(CharMatcher.is(','));

    private Words() {}

    static List<String> of(String text) {
        List<String> words = new ArrayList<>();
        int start = 0;
        int depth = 0;
        for (int at = 0; at < text.length(); at++) {
            char sign = text.charAt(at);
            if (sign == '[') {
                depth++;
            } else if (sign == ']' && depth > 0) {
                depth--;
            } else if (depth == 0 && SEPARATOR.matches(sign)) {
                words.add(text.substring(start, at));
                start = at + 1;
            }
        }
        words.add(text.substring(start));
        words.removeIf(String::isEmpty);
        return words;
    }
}
