package org.reachline.explore.coordinator;

import org.reachline.explore.message.WaveOrder;

/** How much the owners of a finished search may spend on the diagrams of their markings, which the answer waits for. */
final class ListingLimits {
    /** So many take about 20 ms. */
    private static final long FEW_MARKINGS = 1 << 16;

    /** Listing a marking takes about 200 ns. With one for this much of the search, that adds at most 7%. */
    private static final long NANOS_PER_MARKING = 3_000;

    /** The diagrams pass through the coordinator, at about 30 ms a megabyte. */
    private static final int MOST_BYTES = 8 << 20;

    /** Tells beforehand whether the diagrams would be too large. */
    private static final int MARKINGS_PER_BYTE = 2;

    /** With these, no report of an owner or of a branch of the tree exceeds the largest message. */
    private static final int MOST_WANTED_BYTES = 96 << 20;

    private static final int MOST_WANTED_BYTES_OF_ONE = 48 << 20;

    /** The fullest of several owners may have this many times its part of the bytes. */
    private static final int IMBALANCE = 2;

    private ListingLimits() {}

    /** For a graph that may never be read. The owners have been busy for some time in all. */
    static WaveOrder.ListMarkings ifCheap(long busyNanos, int owners) {
        int bytes = partOf(MOST_BYTES, owners);
        return new WaveOrder.ListMarkings(
                Math.min(FEW_MARKINGS + busyNanos / owners / NANOS_PER_MARKING, (long) MARKINGS_PER_BYTE * bytes),
                bytes);
    }

    /** For a graph that is known to be wanted. */
    static WaveOrder.ListMarkings ifPossible(int owners) {
        return new WaveOrder.ListMarkings(
                Long.MAX_VALUE, Math.min(partOf(MOST_WANTED_BYTES, owners), MOST_WANTED_BYTES_OF_ONE));
    }

    private static int partOf(int bytes, int owners) {
        return bytes / owners * Math.min(owners, IMBALANCE);
    }
}
