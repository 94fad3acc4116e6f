package org.reachline.model.canonical;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names in a decoded task, such as {@code {PLACE 0 3}}. They can be found in an engine's message and replaced. */
enum Placeholder {
    CONFIGURATION,
    PLACE,
    TRANSITION,
    INVARIANT,
    INSTANCE,
    SWITCH;

    private static final Pattern PATTERN = Pattern.compile("\\{([A-Z]+) ([0-9]+) ([0-9]+)}");

    /** Gives the user's name for a placeholder. */
    @FunctionalInterface
    interface Names {
        String of(Placeholder kind, int configuration, int index);
    }

    String of(int configuration, int index) {
        return "{" + name() + " " + configuration + " " + index + "}";
    }

    static String replaceAll(String text, Names names) {
        return PATTERN.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(names.of(
                        valueOf(match.group(1)), Integer.parseInt(match.group(2)), Integer.parseInt(match.group(3)))));
    }
}
