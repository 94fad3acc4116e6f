package org.reachline.cluster.policy;

import org.reachline.model.task.Progress;

/**
 * How far a task's composition has come. Its time is that of the present attempt, but what earlier ones found out still counts.
 *
 * @param millis its processor time, apart from its {@code preparationMillis}
 * @param states those known to exist. Until they are counted, those passed while waiting are among them.
 * @param countMillis how long it took to find them all, with its preparation, or 0 until it has
 * @param grownAtMillis when it last found more
 */
record CompositionStanding(long millis, long preparationMillis, long states, long countMillis, long grownAtMillis) {
    static final CompositionStanding NONE = new CompositionStanding(0, 0, 0, 0, 0);

    /** Until it has built its components, and perhaps tried some orders, a composition shows no states. */
    private static final long PREPARATION_MILLIS = 800;

    private static final long PREPARATION_WITH_ORDERS_MILLIS = 2_500;

    /** Whether only edges, claims and paths are left to do. */
    boolean allKnown() {
        return countMillis > 0;
    }

    /** Takes the latest progress of the present attempt, or {@link Progress#NONE} if there is no attempt. */
    CompositionStanding after(Progress progress, boolean seeksOrder) {
        if (progress.phase() != Progress.Phase.COMPOSING) {
            return new CompositionStanding(0, 0, states, countMillis, grownAtMillis);
        }
        long allMillis = progress.cpuMillis();
        long prepared = progress.states() > 0
                ? preparationMillis
                : Math.min(allMillis, seeksOrder ? PREPARATION_WITH_ORDERS_MILLIS : PREPARATION_MILLIS);
        boolean hasAll = progress.frontier() == 0;
        long known = hasAll ? progress.states() : Math.max(states, allKnown() ? 0 : progress.states());
        return new CompositionStanding(
                allMillis - prepared,
                prepared,
                known,
                hasAll && !allKnown() ? allMillis + 1 : countMillis,
                known > states ? allMillis - prepared : grownAtMillis);
    }
}
