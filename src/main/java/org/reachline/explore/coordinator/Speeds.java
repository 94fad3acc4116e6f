package org.reachline.explore.coordinator;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.reachline.explore.message.Note;

/**
 * How fast each owner expands states, over the time that it was busy. Owners take in batches first, so one that is
 * overloaded shows here, and is relieved enough to catch up.
 */
final class Speeds {
    static final int FULL_WEIGHT = 1000;

    private static final int LEAST_WEIGHT = FULL_WEIGHT / 8;

    // A fast owner has no more memory than the others.
    private static final int MOST_WEIGHT = FULL_WEIGHT * 5 / 4;

    private final double[] statesPerNano;

    Speeds(List<Note.Load> loads, int owners) {
        statesPerNano = new double[owners];
        loads.forEach(load -> statesPerNano[load.worker()] = (load.expanded() + 1.0) / (load.busyNanos() + 1.0));
    }

    /** Returns the weights under which all would end together, but none far above the mean. */
    int[] fairWeights() {
        double mean = DoubleStream.of(statesPerNano).average().orElseThrow();
        return DoubleStream.of(statesPerNano)
                .mapToInt(speed -> Math.clamp(Math.round(FULL_WEIGHT * speed / mean), LEAST_WEIGHT, MOST_WEIGHT))
                .toArray();
    }

    /** Returns the time that the slowest owner would take for its part of one state, under these weights. */
    double nanosPerState(int[] weights) {
        double longest = IntStream.range(0, weights.length)
                .mapToDouble(owner -> weights[owner] / statesPerNano[owner])
                .max()
                .orElseThrow();
        return longest / IntStream.of(weights).sum();
    }
}
