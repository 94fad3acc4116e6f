package org.reachline.walk;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Guesses from names which stations are equal, such as {@code bath1} and {@code bath[2]}. A wrong guess only costs time. */
final class StationNames {
    private static final Pattern INDEX = Pattern.compile("(?<=\\[)[^]]*|\\d+");

    private StationNames() {}

    /** Returns a name without its numbers and indexes. */
    static String kindOf(String name) {
        return INDEX.matcher(name).replaceAll("");
    }

    /**
     * Takes two names of one kind, and exchanges the indexes in which they differ in each of some other names. Returns, for each of
     * those, the position of the name that it becomes, or its own if there is none.
     */
    static int[] exchange(String one, String other, List<String> names) {
        Map<String, String> partners = new HashMap<>();
        for (Matcher left = INDEX.matcher(one), right = INDEX.matcher(other); left.find() && right.find(); ) {
            if (!left.group().equals(right.group())) {
                partners.put(left.group(), right.group());
                partners.put(right.group(), left.group());
            }
        }
        Map<String, Integer> positions = new HashMap<>();
        names.forEach(name -> positions.put(name, positions.size()));
        int[] exchanged = new int[names.size()];
        for (int position = 0; position < exchanged.length; position++) {
            String partner = INDEX.matcher(names.get(position))
                    .replaceAll(index -> Matcher.quoteReplacement(partners.getOrDefault(index.group(), index.group())));
            exchanged[position] = positions.getOrDefault(partner, position);
        }
        return exchanged;
    }
}
