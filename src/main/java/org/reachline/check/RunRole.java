package org.reachline.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.reachline.model.task.CheckOptions;

/**
 * The way in which one run works on its task. A task has at most one run in each lane.
 *
 * @param lane 0 for the search. The others are compositions, which differ only in the order in which they judge the properties.
 * @param seeksOrder whether a composition has time enough to try several orders of its components first
 */
public record RunRole(int lane, boolean seeksOrder) {
    public static final RunRole SEARCH = new RunRole(0, false);
    public static final RunRole COMPOSITION = new RunRole(1, false);
    public static final int LANES = 5;

    /** Returns that of a task's only run, if its options leave no choice of method. */
    public static RunRole forcedBy(CheckOptions options) {
        return options.reuse() && options.method() == CheckOptions.Method.COMPOSE ? COMPOSITION : SEARCH;
    }

    public boolean composes() {
        return lane > 0;
    }

    /** Neighbouring properties often share their work, so compositions go forwards or backwards, from an end or from the middle. */
    public <T> List<T> inOrder(List<T> properties) {
        List<T> ordered = new ArrayList<>(properties);
        Collections.rotate(ordered, lane > 2 ? ordered.size() / 2 : 0);
        return composes() && lane % 2 == 0 ? ordered.reversed() : ordered;
    }
}
