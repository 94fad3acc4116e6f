package org.reachline.property;

import java.util.function.LongPredicate;

/** Finds where a test that holds for all numbers up to one stops holding. */
public final class Bisection {
    private Bisection() {}

    /** Returns the largest number up to {@code most} that passes. {@code first} does. It doubles its stride, and then halves it. */
    public static long largest(long first, long most, LongPredicate passes) {
        long reached = first;
        long stride = 1;
        while (stride <= most - reached && passes.test(reached + stride)) {
            reached += stride;
            stride *= 2;
        }
        for (stride /= 2; stride > 0; stride /= 2) {
            reached += stride <= most - reached && passes.test(reached + stride) ? stride : 0;
        }
        return reached;
    }

    /** Does the same in two tests if one of some guesses is right, and otherwise searches what those leave. */
    static long largest(long first, long most, LongPredicate passes, Iterable<Long> guesses) {
        long low = first;
        long high = most;
        for (long guess : guesses) {
            for (long probe = guess; probe <= guess + 1 && probe > low && probe <= high; probe++) {
                if (passes.test(probe)) {
                    low = probe;
                } else {
                    high = probe - 1;
                }
            }
        }
        if (high == most) {
            return largest(low, most, passes);
        }
        while (low < high) {
            long middle = high - (high - low) / 2;
            if (passes.test(middle)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
