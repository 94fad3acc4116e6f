package org.reachline.audit;

/** The kinds of harm that the nemesis does. */
enum Fault {
    KILL,
    PAUSE,
    KILL_LEADER,
    PAUSE_LEADER,
    KILL_ALL,
    FLIP_STORES,
    FLIP_DISK,
    WIPE_DISK,
    OLD_DISK,
    STALE_MAJORITY,
    PARTITION,
    PARTITION_LEADER,
    ONE_WAY_PARTITION,
    CUT_LINK,
    FULL_DISK;

    boolean needsRoot() {
        return switch (this) {
            case STALE_MAJORITY, PARTITION, PARTITION_LEADER, ONE_WAY_PARTITION, CUT_LINK, FULL_DISK -> true;
            default -> false;
        };
    }

    /** Whether a member may lose writes that it has acknowledged. The catalog survives that on a minority. */
    boolean losesWrites() {
        return this == FLIP_DISK || this == WIPE_DISK || this == OLD_DISK || this == STALE_MAJORITY;
    }

    boolean aimsAtLeader() {
        return this == KILL_LEADER || this == PAUSE_LEADER || this == PARTITION_LEADER || this == STALE_MAJORITY;
    }
}
