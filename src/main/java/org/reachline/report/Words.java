package org.reachline.report;

import java.util.Collection;
import java.util.Locale;
import java.util.stream.Collectors;

/** The wording of numbers and lists that all reports share. */
public final class Words {
    private static final int LISTED_NAMES = 6;

    private Words() {}

    public static String number(Number value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    /** Returns, for example, "1 state" or "1,024 states". */
    public static String count(Number value, String noun) {
        String digits = number(value);
        return digits + " " + noun + (digits.equals("1") ? "" : "s");
    }

    /** Joins the first few names, and counts the rest. */
    public static String some(Collection<String> names) {
        String first = names.stream().limit(LISTED_NAMES).collect(Collectors.joining(", "));
        return names.size() <= LISTED_NAMES ? first : first + " and " + (names.size() - LISTED_NAMES) + " more";
    }
}
