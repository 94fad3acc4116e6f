package org.reachline.generate.plant;

/** A delay of {@code earliest} time units, or a window that stays open {@code slack} units longer. */
public record Timer(int earliest, int slack) {
    /** No delay at all. */
    public static final Timer NONE = new Timer(0, 0);

    /** Returns how many values a clock can show while it waits for this timer. */
    public int clockValues() {
        return earliest + slack + 1;
    }

    /** Returns the arc interval in the model language. */
    public String interval() {
        if (equals(NONE)) {
            return "";
        }
        return "[" + earliest + ", " + (slack == 0 ? "inf" : String.valueOf(earliest + slack)) + "]";
    }
}
