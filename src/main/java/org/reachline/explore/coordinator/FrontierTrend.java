package org.reachline.explore.coordinator;

/** Tells a frontier that is running out from one that has only become narrow and stays so. For one thread. */
final class FrontierTrend {
    /** A frontier that has not halved again for this part of the search's time is taken to stay. */
    private static final double PART_TO_SETTLE = 0.4;

    private final long startNanos;
    private long widest;

    /** The width at its last halving, or the greatest width while it has at least half of that. */
    private long level;

    /** The greatest width at the last time that it had doubled. */
    private long doubledWidth;

    private boolean justDoubled;
    private long halvedNanos;
    private long nowNanos;

    FrontierTrend(long startNanos) {
        this.startNanos = startNanos;
    }

    void observe(long width, long nanos) {
        nowNanos = nanos;
        widest = Math.max(widest, width);
        justDoubled = width == 0 ? widest == 0 : width >= 2 * doubledWidth;
        doubledWidth = justDoubled ? width : doubledWidth;
        if (2 * width >= widest) {
            level = widest;
        } else if (2 * width < level) {
            level = width;
            halvedNanos = nanos;
        }
    }

    /** Whether the last observation was the first with twice the width of any before, or the search has yet to begin. */
    boolean hasJustDoubled() {
        return justDoubled;
    }

    /** Whether it has under half of its greatest width, and has lately halved. */
    boolean isFalling() {
        return level < widest && nowNanos - halvedNanos <= PART_TO_SETTLE * (nowNanos - startNanos);
    }
}
