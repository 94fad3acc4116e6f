package org.reachline.cluster;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.regex.Pattern;

/** Tells which names are one owner's: those that differ only in what nobody can see. */
public final class OwnerNames {
    private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

    private OwnerNames() {}

    public static boolean areSame(String one, String other) {
        return one.equals(other) || comparable(one).equals(comparable(other));
    }

    /** Returns the text that all spellings of a name share. */
    public static String comparable(String name) {
        String letters = CharMatcher.ascii().matchesAllOf(name)
                ? name
                : composed(INVISIBLE.matcher(name).replaceAll(""));
        return CharMatcher.whitespace().trimAndCollapseFrom(letters, ' ');
    }

    static String composed(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC);
    }
}
