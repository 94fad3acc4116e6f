package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The names in a module's text that may decide what it declares. A module with such a parameter is written out once for each
 * of its values. Filled while the module is parsed, and never changed afterwards.
 *
 * @param names those in indices, ranges and tests of numbers
 */
public record SizeUses(Set<String> names, List<Argument> arguments) {
    /** The names in one argument of an instance. They decide a size if that parameter of the module does. */
    public record Argument(String module, int position, Set<String> names) {}

    SizeUses() {
        this(new HashSet<>(), new ArrayList<>());
    }
}
