package org.reachline.model.language.expansion;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.syntax.Name;

/** The definitions that are being worked out, one inside the other. It refuses a cycle, and bounds the stack. Not thread-safe. */
final class InProgress {
    /** The levels of nesting that a definition counts as if it may hold nested brackets of its own. */
    static final int WITH_BRACKETS = 10;

    private final Set<String> open = new HashSet<>();
    private int depth;

    /** Works out the definition of a name, such as a {@code constant}, at a depth that is so many levels greater. */
    <T> T enter(String kind, Name name, int levels, Supplier<T> definition) {
        String key = kind + " " + name;
        if (!open.add(key)) {
            throw name.error(key + " is defined through itself");
        }
        depth += levels;
        try {
            Limit.NESTING.check(depth, name.location());
            return definition.get();
        } finally {
            depth -= levels;
            open.remove(key);
        }
    }
}
