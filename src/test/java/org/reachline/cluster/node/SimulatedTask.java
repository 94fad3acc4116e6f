package org.reachline.cluster.node;

/**
 * A task with a known answer.
 *
 * @param forecast whether its size is known beforehand
 * @param entered false for one that its job asks for, and later finds that it does not need
 */
record SimulatedTask(int id, long states, boolean forecast, boolean entered) {
    static final long UNBOUNDED = Long.MAX_VALUE / 4;

    static SimulatedTask of(int id, double states) {
        return new SimulatedTask(id, (long) states, false, true);
    }
}
