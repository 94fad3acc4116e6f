package org.reachline.catalog.protocol;

import java.util.UUID;

/**
 * Names one Raft group. A group is founded once and never resumed from disks alone, so its history cannot fork.
 *
 * @param serial is more than any that the founder has seen. It orders the groups of one {@link Lineage}.
 * @param random tells this group from all others. It is 0 for a copy that no founding has made.
 */
public record GroupId(long serial, long random) {
    public static final GroupId NONE = new GroupId(0, 0);

    /** A founding without a member raises the serial by this, so that it outranks that member's copy even if the others are older images. */
    public static final long LEAP = 1L << 32;

    /** Returns the name under which Ratis knows the group, and keeps its log. */
    public UUID asUuid() {
        return new UUID(random, serial);
    }
}
