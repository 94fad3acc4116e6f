package org.reachline.model.language.diagnostic;

import java.util.Collection;
import java.util.Locale;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Guesses what a misspelt name was meant to be. */
public final class Spelling {
    private Spelling() {}

    /** Returns the end of a message that proposes the nearest candidate or an element of the array so named, or "" if none is near. */
    public static String suggestion(String typed, Collection<String> candidates) {
        LevenshteinDistance distance = new LevenshteinDistance(Math.clamp((typed.length() + 2) / 3, 1, 3));
        String folded = typed.toLowerCase(Locale.ROOT);
        String hint = "";
        int nearest = typed.length();
        for (String candidate : candidates) {
            if (candidate.startsWith(typed + "[") && candidate.endsWith("]")) {
                return "; it is an array, so name an element such as '" + candidate + "'";
            }
            int edits = distance.apply(folded, candidate.toLowerCase(Locale.ROOT));
            if (edits >= 0 && edits < nearest && !candidate.equals(typed)) {
                nearest = edits;
                hint = "; did you mean '" + candidate + "'?";
            }
        }
        return hint;
    }
}
