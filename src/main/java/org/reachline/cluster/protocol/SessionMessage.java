package org.reachline.cluster.protocol;

/** What a session carries. */
public sealed interface SessionMessage permits LeaderOrder, Report {
    /** The most that one message may carry. */
    int MAX_CARGO_BYTES = 12 << 20;

    /** Returns the size of the parts that may be large. */
    default int cargoBytes() {
        return 0;
    }
}
