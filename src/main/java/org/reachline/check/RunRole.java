package org.reachline.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.reachline.model.task.CheckOptions;

/**
 * The way in which one run works on its task. A task has at most one run in each lane.
 *
 * @param lane 0 for the search. The others are compositions. Those after the first have idle cores, on which they count in other ways, or
 *     load the count and begin with other properties.
 * @param seeksOrder whether a composition has time enough to try several orders of its components first
 * @param afterFailure whether an earlier attempt may have been lost with its node
 */
public record RunRole(int lane, boolean seeksOrder, boolean afterFailure) {
    public static final RunRole SEARCH = new RunRole(0, false, false);
    public static final RunRole COMPOSITION = new RunRole(1, false, false);
    public static final int FURTHER_COMPOSITIONS = 7;
    public static final int LANES = 2 + FURTHER_COMPOSITIONS;

    /** Returns that of a task's only run, if its options leave no choice of method. */
    public static RunRole forcedBy(CheckOptions options) {
        return options.reuse() && options.method() == CheckOptions.Method.COMPOSE ? COMPOSITION : SEARCH;
    }

    public boolean composes() {
        return lane > 0;
    }

    /**
     * Each further composition begins with its own share of the properties, from the end, since the first begins at the start. The rest
     * follow in an order of its own, as some of the others may not run.
     */
    public <T> List<T> inOrder(List<T> properties) {
        int further = lane - COMPOSITION.lane() - 1;
        if (further < 0) {
            return properties;
        }
        List<T> own = new ArrayList<>();
        List<T> others = new ArrayList<>();
        for (int index = 0; index < properties.size(); index++) {
            (index % FURTHER_COMPOSITIONS == further ? own : others)
                    .add(properties.reversed().get(index));
        }
        Collections.shuffle(others, new Random(lane));
        own.addAll(others);
        return own;
    }
}
