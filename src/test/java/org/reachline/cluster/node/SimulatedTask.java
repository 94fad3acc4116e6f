package org.reachline.cluster.node;

import org.reachline.schedule.Estimate;

/**
 * A task with a known answer. An average core searches a million states a second.
 *
 * @param composeMillis the time that it composes on one core before it searches
 * @param usefulCores how many cores its search can use once it has widened
 * @param entered false for one that its job asks for, and later finds that it does not need
 */
record SimulatedTask(
        int id,
        long states,
        long composeMillis,
        int usefulCores,
        int bytesPerState,
        Estimate estimate,
        boolean entered) {
    static final long UNBOUNDED = Long.MAX_VALUE / 64;
    static final long STATES_PER_CORE_MILLI = 1_000;

    /** Returns a wide search of which nothing is known beforehand. */
    static SimulatedTask of(int id, double states) {
        return new SimulatedTask(id, (long) states, 0, 1_000, 12, Estimate.UNKNOWN, true);
    }

    static SimulatedTask search(int id, double cpuSeconds, int usefulCores) {
        return new SimulatedTask(
                id, (long) (cpuSeconds * 1_000 * STATES_PER_CORE_MILLI), 0, usefulCores, 1, Estimate.UNKNOWN, true);
    }

    static SimulatedTask composition(int id, double cpuSeconds) {
        return new SimulatedTask(id, 0, (long) (cpuSeconds * 1_000), 1, 1, Estimate.UNKNOWN, true);
    }

    /** Returns the same task with a forecast that is wrong by this factor. */
    SimulatedTask forecast(double factor) {
        Estimate similar = new Estimate((long) (factor * cpuMillis()), usefulCores);
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytesPerState, similar, entered);
    }

    SimulatedTask neverEntered() {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytesPerState, estimate, false);
    }

    long cpuMillis() {
        return composeMillis + states / STATES_PER_CORE_MILLI;
    }

    /** Returns how many times faster than one core this many search. */
    double speedUp(int cores) {
        return Math.pow(Math.min(cores, usefulCores), usefulCores < 100 ? 0.65 : 0.85);
    }
}
