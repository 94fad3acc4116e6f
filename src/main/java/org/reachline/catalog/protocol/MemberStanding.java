package org.reachline.catalog.protocol;

import org.jspecify.annotations.Nullable;
import org.reachline.platform.transport.Peer;

/**
 * Where a node stands in the catalog at one moment. Telling it never waits for the disk.
 *
 * @param process is drawn anew at each start of the node, which so knows itself under another address
 * @param roster the newest list that it knows
 * @param stored whether that list is on its disk
 * @param holdsCopy whether it has a copy of this catalog that it has not set aside
 * @param ofCopy the list under which its current copy was made, whichever catalog's that is
 * @param pledge the {@linkplain GroupId#random group} that it waits for, is joining or runs in, or else 0
 * @param busy whether it is closing, reading, seeding or opening a copy, or electing with slow syncs, which may take long
 * @param awaitsRecovery whether it has found that the members' disks may lack writes, so that only a recovery starts the catalog
 * @param slackMillis how much longer than usual a call that waits for syncs may take
 */
public record MemberStanding(
        Peer node,
        long process,
        Listing listing,
        @Nullable Roster roster,
        boolean stored,
        boolean holdsCopy,
        @Nullable Roster ofCopy,
        long pledge,
        boolean busy,
        boolean awaitsRecovery,
        long slackMillis,
        @Nullable RunStanding run,
        @Nullable SoleRun sole) {
    public boolean runsIn(GroupId group) {
        return run != null && run.group().equals(group);
    }

    public boolean leads() {
        return run != null && run.leads();
    }

    public boolean hasCaughtUpIn(GroupId group) {
        return run != null && run.group().equals(group) && run.caughtUp();
    }

    public boolean hasStored(Group members) {
        return stored && roster != null && roster.group().isSameAs(members);
    }

    public boolean isOfSameNodeAs(MemberStanding other) {
        return process == other.process;
    }
}
