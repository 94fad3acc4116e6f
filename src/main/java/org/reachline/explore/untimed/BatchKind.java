package org.reachline.explore.untimed;

/** What a batch holds, as its first byte says. */
enum BatchKind {
    /** States that become pending if they are new. */
    SUCCESSORS,
    /** States that were found before. Each has been expanded, or is also in a batch of pending states. */
    KNOWN,
    /** States that were found before, and are still to be expanded. */
    PENDING,
    /** What was counted of some expanded states. */
    TALLIES;

    private static final BatchKind[] ALL = values();

    static BatchKind of(byte[] batch) {
        return ALL[batch[0]];
    }

    @SuppressWarnings("EnumOrdinal") // The order is part of the format of checkpoints.
    byte code() {
        return (byte) ordinal();
    }
}
