package org.reachline.check.comparison;

import org.jspecify.annotations.Nullable;
import org.reachline.check.Finding;

/**
 * One thing that a model demands of itself, or lets itself off.
 *
 * @param name what a report calls it
 * @param meaning what it says. Two of a kind are the same if they have the same meaning in the same place.
 * @param where a configuration, {@code module NAME}, or {@link #EVERYWHERE}
 * @param finding what a check reports if it is broken, if it has a finding of its own
 */
record Obligation(
        String name, String meaning, String where, @Nullable Finding finding) {
    static final String EVERYWHERE = "";

    /** For one whose name says all. */
    Obligation(String name, String where) {
        this(name, name, where, null);
    }
}
