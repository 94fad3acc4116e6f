package org.reachline.cluster.node;

import com.google.common.math.DoubleMath;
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

    /** A search reaches its full width after a fiftieth of its states, or else after these. */
    private static final double STATES_TO_WIDEN = 6e7;

    private static final long STATES_PER_USEFUL_CORE = 20_000;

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

    SimulatedTask withBytesPerState(int bytes) {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytes, estimate, entered);
    }

    /** Returns the same task with the forecast of a small one. */
    SimulatedTask underrated() {
        return new SimulatedTask(
                id, states, composeMillis, usefulCores, bytesPerState, new Estimate(4_000, 8), entered);
    }

    SimulatedTask neverEntered() {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytesPerState, estimate, false);
    }

    long cpuMillis() {
        return composeMillis + states / STATES_PER_CORE_MILLI;
    }

    /** Returns how many cores its search can use at some count. It widens at first, and narrows at the end. */
    int widthAt(long found) {
        double ramp = Math.clamp(states / 50.0, STATES_TO_WIDEN / 100, STATES_TO_WIDEN);
        double part = Math.min(1, Math.min((double) found, 4.0 * (states - found)) / ramp);
        return (int) Math.clamp(usefulCores * Math.sqrt(part), 1, (double) (1 + found / STATES_PER_USEFUL_CORE));
    }

    /** Returns how many times the work of one core a group does, since its members send and repeat some of it. */
    static double workFactor(int cores) {
        return 1.5 - 0.5 / cores;
    }

    /**
     * Returns how many times faster than one core a group searches. In each round all wait for the busiest member, and
     * then for messages, which matters less the wider the search. At a width of 200, 64 cores give 21 and 200 give 42.
     */
    static double speedUp(int cores, int width) {
        double busiest = workFactor(cores) * (1 + 0.15 * Math.log(cores)) / cores;
        return 1 / (busiest + DoubleMath.log2(cores) / 4 / width);
    }

    /** Returns the time that its search takes on a group of average cores, at its full width. */
    double millisOn(int cores) {
        return composeMillis + (cpuMillis() - composeMillis) / speedUp(Math.min(cores, usefulCores), usefulCores);
    }
}
