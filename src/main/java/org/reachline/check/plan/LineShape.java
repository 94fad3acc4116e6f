package org.reachline.check.plan;

/**
 * The few numbers by which a scheduler tells that two tasks are revisions of one production line. A wrong guess costs only time.
 *
 * @param outline see {@link TaskProfile#outline}
 * @param clockRange see {@link TaskProfile#clockRange}
 * @param bytes the size of the task
 */
public record LineShape(long outline, long clockRange, int bytes, int claims) {
    private static final double SAME_OUTLINE_FACTOR = 2;

    /** An edit that adds an instance changes the outline, and little else. */
    private static final double OTHER_OUTLINE_FACTOR = 1.1;

    public boolean resembles(LineShape other) {
        return outline == other.outline
                ? isWithin(SAME_OUTLINE_FACTOR, other)
                : clockRange > 0 && claims > 0 && claims == other.claims && isWithin(OTHER_OUTLINE_FACTOR, other);
    }

    private boolean isWithin(double factor, LineShape other) {
        return areWithin(factor, clockRange, other.clockRange) && areWithin(factor, bytes, other.bytes);
    }

    private static boolean areWithin(double factor, long one, long other) {
        return (double) Math.max(one, other) <= factor * (double) Math.min(one, other);
    }
}
