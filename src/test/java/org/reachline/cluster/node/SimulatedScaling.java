package org.reachline.cluster.node;

import com.google.common.math.DoubleMath;
import org.reachline.model.task.OwnerTime;

/**
 * What a kind of model gains from a group of one-core machines, and how its owners spend their time. The figures of timed
 * lines are for 1, 2, 4 and so on up to 256 owners, filled in between the runs in {@code journal/sizing-groups.md}.
 */
enum SimulatedScaling {
    /** A net without clocks. At a width of 200, 64 cores give 21 and 200 give 42. */
    PLAIN_NET,
    PALLET_LOOP,
    TRANSFER_LINE,
    /** No measured line: one between a plain net and a pallet loop. */
    WIDE_LINE;

    /** In a group, this part of the busy time goes to batches. */
    private static final double BATCH_PART = 1.0 / 3;

    /** Returns how many times faster than one core so many owners search. */
    double speedUp(int owners, int width) {
        return switch (this) {
            case PLAIN_NET -> {
                // In each round all wait for the busiest member, and then for messages.
                double busiest = plainWorkFactor(owners) * (1 + 0.15 * Math.log(owners)) / owners;
                yield 1 / (busiest + DoubleMath.log2(owners) / 4 / width);
            }
            case PALLET_LOOP -> interpolate(owners, 1, 1.05, 1.5, 2.3, 3.5, 3.75, 3.85, 3.85, 3.85);
            case TRANSFER_LINE -> interpolate(owners, 1, 0.93, 0.98, 1.1, 1.6, 1.7, 1.8, 1.8, 1.8);
            case WIDE_LINE -> interpolate(owners, 1, 1.4, 2.4, 4, 6, 8, 10, 11.5, 12.5);
        };
    }

    /** Returns how so many owners spend some time. */
    OwnerTime spend(int owners, int width, long millis) {
        double busyPart = switch (this) {
            case PLAIN_NET -> plainWorkFactor(owners) * speedUp(owners, width) / owners;
            case PALLET_LOOP -> interpolate(owners, 1, 0.85, 0.72, 0.56, 0.4, 0.25, 0.14, 0.08, 0.04);
            case TRANSFER_LINE -> interpolate(owners, 1, 0.8, 0.65, 0.5, 0.36, 0.22, 0.13, 0.07, 0.04);
            case WIDE_LINE -> interpolate(owners, 1, 0.92, 0.87, 0.8, 0.66, 0.5, 0.36, 0.24, 0.15);
        };
        long busy = Math.round(busyPart * owners * millis);
        long batches = Math.round(BATCH_PART * busy * (1 - 1.0 / owners));
        return new OwnerTime(busy - batches, batches, owners * millis - busy);
    }

    private static double plainWorkFactor(int owners) {
        return 1.5 - 0.5 / owners;
    }

    private static double interpolate(int owners, double... figures) {
        double position = Math.min(DoubleMath.log2(owners), figures.length - 1);
        int below = Math.min((int) position, figures.length - 2);
        return figures[below] + (position - below) * (figures[below + 1] - figures[below]);
    }
}
