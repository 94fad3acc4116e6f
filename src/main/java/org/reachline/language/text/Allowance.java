package org.reachline.language.text;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.reachline.language.syntax.Name;

/** What {@code allow} can name: a built-in property that is not to be judged, or a kind of warning not to be given. */
public enum Allowance {
    NO_STANDSTILL,
    KEEP_ALL_LOSES_NOTHING,
    NO_INVARIANT_DROPPED,
    UNCONNECTED_INPUT,
    NEVER_ENTERED,
    NEVER_FIRES,
    SWITCH_ONLY,
    ZERO_TIME_CYCLE;

    /** Returns the name that users write and see. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    static Allowance named(Name name) {
        List<String> words = Stream.of(values()).map(Allowance::word).toList();
        if (!words.contains(name.text())) {
            throw name.unknown("built-in property or kind of warning", words);
        }
        return values()[words.indexOf(name.text())];
    }
}
