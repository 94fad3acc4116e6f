package org.reachline.states.clocks;

/**
 * Stands in for the prefetch instruction that Java lacks. A short loop of reads that do not depend on each other waits
 * for memory about once, where the same reads spread over other work would each wait. The compiler keeps such a loop
 * only if the sum of what it read is handed over here.
 */
public final class Prefetch {
    /** So many lines still fit into the first cache. */
    public static final int AT_ONCE = 256;

    @SuppressWarnings("UnusedVariable") // Writing it is the point.
    private int sum;

    public void use(int read) {
        sum += read;
    }
}
