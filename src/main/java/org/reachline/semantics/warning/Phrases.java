package org.reachline.semantics.warning;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Phrases that messages share. */
public final class Phrases {
    private static final int MOST_ITEMS = 4;

    private Phrases() {}

    /** Writes "a, b and c", or "a, b, c and 7 more" for a long list. The list must not be empty. */
    public static String list(Collection<String> items, String conjunction) {
        List<String> shown = new ArrayList<>(items);
        if (shown.size() > MOST_ITEMS) {
            shown.subList(MOST_ITEMS - 1, shown.size()).clear();
            shown.add((items.size() - shown.size()) + " more");
        }
        String last = shown.removeLast();
        return shown.isEmpty() ? last : String.join(", ", shown) + " " + conjunction + " " + last;
    }
}
