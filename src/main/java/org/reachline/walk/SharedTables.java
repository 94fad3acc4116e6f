package org.reachline.walk;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.reachline.model.Transition;

/** Gives the configurations of a model one object for equal rows of their tables. Thread-safe. */
final class SharedTables {
    private final Map<Transition, WalkTransition> transitions = new ConcurrentHashMap<>();
    private final Map<IntList, int[]> rows = new ConcurrentHashMap<>();

    WalkTransition of(Transition transition) {
        return transitions.computeIfAbsent(transition, WalkTransition::new);
    }

    /** The caller no longer changes the list. */
    int[] of(IntList row) {
        return rows.computeIfAbsent(row, IntList::toIntArray);
    }
}
