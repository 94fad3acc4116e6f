package org.reachline.cluster.schedule;

import java.util.LinkedHashMap;
import java.util.Optional;
import org.reachline.cluster.protocol.TaskSpec;

/**
 * How many states the tasks of each shape have had to explore during this lead. A night's revisions are alike, so the
 * first of them tells which tasks of the others should start first. This steers scheduling and never an answer.
 */
final class Sizes {
    private static final int REMEMBERED_SHAPES = 50_000;

    /** The states of the latest similar task to end, or else twice the most that one under way has reached. */
    record Estimate(long states, boolean settled) {
        private static final double TOLERANCE = 1.5;

        /** Whether the difference is too small to move a run in the queue for. */
        boolean resembles(Estimate other) {
            return settled == other.settled
                    && Math.max(states, other.states) <= TOLERANCE * Math.min(states, other.states);
        }
    }

    private final LinkedHashMap<Long, Estimate> byShape = new LinkedHashMap<>();

    Optional<Estimate> of(TaskSpec task) {
        return Optional.ofNullable(byShape.get(task.shape()));
    }

    void underWay(TaskSpec task, long states) {
        if (of(task).filter(known -> known.settled() || known.states() >= 2 * states)
                .isEmpty()) {
            put(task, new Estimate(2 * states, false));
        }
    }

    void answered(TaskSpec task, long states) {
        put(task, new Estimate(states, true));
    }

    private void put(TaskSpec task, Estimate estimate) {
        byShape.putLast(task.shape(), estimate);
        if (byShape.size() > REMEMBERED_SHAPES) {
            byShape.pollFirstEntry();
        }
    }
}
