package org.reachline.states.words;

/** Two values of a clock, and where that lies in a key. */
record ClockBounds(int part, int shift, long mask, long low, long high) {
    ClockBounds(ClockFields fields, int clock, long low, long high) {
        this(fields.partOf[clock], fields.shiftOf[clock], fields.maskOf[clock], low, high);
    }

    /** Whether both have the same clock and the same low value. */
    boolean opensWith(ClockBounds other) {
        return shift == other.shift && low == other.low && part == other.part;
    }
}
