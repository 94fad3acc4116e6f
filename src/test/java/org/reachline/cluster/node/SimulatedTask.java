package org.reachline.cluster.node;

import org.reachline.model.task.Estimate;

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
        boolean entered,
        SimulatedScaling scaling) {
    static final long UNBOUNDED = Long.MAX_VALUE / 64;
    static final long STATES_PER_CORE_MILLI = 1_000;

    /** A plain net reaches its full width after a fiftieth of its states, or else after these. A timed line takes half. */
    private static final double STATES_TO_WIDEN = 6e7;

    private static final long STATES_PER_USEFUL_CORE = 20_000;

    SimulatedTask(
            int id,
            long states,
            long composeMillis,
            int usefulCores,
            int bytesPerState,
            Estimate estimate,
            boolean entered) {
        this(id, states, composeMillis, usefulCores, bytesPerState, estimate, entered, SimulatedScaling.PLAIN_NET);
    }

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
        return expecting(new Estimate((long) (factor * cpuMillis()), usefulCores));
    }

    SimulatedTask expecting(Estimate similar) {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytesPerState, similar, entered, scaling);
    }

    SimulatedTask composedIn(double cpuSeconds) {
        return new SimulatedTask(
                id, states, (long) (cpuSeconds * 1_000), usefulCores, bytesPerState, estimate, entered, scaling);
    }

    SimulatedTask withBytesPerState(int bytes) {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytes, estimate, entered, scaling);
    }

    SimulatedTask like(SimulatedScaling kind) {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytesPerState, estimate, entered, kind);
    }

    /** Returns the same task with the forecast of a small one. */
    SimulatedTask underrated() {
        return expecting(new Estimate(4_000, 8));
    }

    SimulatedTask neverEntered() {
        return new SimulatedTask(id, states, composeMillis, usefulCores, bytesPerState, estimate, false, scaling);
    }

    long cpuMillis() {
        return composeMillis + states / STATES_PER_CORE_MILLI;
    }

    /** Returns how many cores its search can use at some count. It widens at first, and narrows at the end. */
    int widthAt(long found) {
        double ramp = scaling == SimulatedScaling.PLAIN_NET
                ? Math.clamp(states / 50.0, STATES_TO_WIDEN / 100, STATES_TO_WIDEN)
                : states / 2.0;
        double part = Math.min(1, Math.min((double) found, 4.0 * (states - found)) / ramp);
        return (int) Math.clamp(usefulCores * Math.sqrt(part), 1, (double) (1 + found / STATES_PER_USEFUL_CORE));
    }

    /** Returns the cores that it asks for at some count. Like the planner, it goes by the forecast at first. */
    int coresAskedAt(long found) {
        boolean widening =
                scaling != SimulatedScaling.PLAIN_NET && found / STATES_PER_CORE_MILLI < estimate.cpuMillis() / 4;
        return Math.max(widthAt(found), widening ? estimate.usefulCores() : 1);
    }

    /** Returns the time that its search takes on a group of average cores, at its full width. */
    double millisOn(int cores) {
        return composeMillis
                + (cpuMillis() - composeMillis) / scaling.speedUp(Math.min(cores, usefulCores), usefulCores);
    }
}
