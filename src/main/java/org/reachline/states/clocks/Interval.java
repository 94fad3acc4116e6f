package org.reachline.states.clocks;

/** The clock values from {@code low} to {@code high}, both included. */
public record Interval(long low, long high) {
    public static final Interval ALL = new Interval(0, Sets.INFINITY);

    public static Interval from(long low) {
        return new Interval(low, Sets.INFINITY);
    }

    public boolean isEmpty() {
        return low > high;
    }

    public long size() {
        return Math.max(0, high - low + 1);
    }

    public boolean isAll() {
        return low == 0 && high == Sets.INFINITY;
    }

    public boolean contains(long value) {
        return low <= value && value <= high;
    }

    public Interval meet(Interval other) {
        return new Interval(Math.max(low, other.low), Math.min(high, other.high));
    }
}
