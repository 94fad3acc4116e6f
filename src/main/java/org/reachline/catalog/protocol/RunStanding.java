package org.reachline.catalog.protocol;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.transport.Peer;

/**
 * Where a member stands in its Raft group.
 *
 * @param members includes one that is being added or removed
 * @param joining the node that this member, as the leader, is adding
 * @param last the end of its log
 * @param caughtUp whether it has had a leader, and holds all that it may have held before it started
 * @param ticket is drawn anew with each run, each survey that it answers, and each change of members
 */
public record RunStanding(
        GroupId group,
        Group members,
        @Nullable Peer joining,
        long term,
        Position last,
        boolean leads,
        boolean caughtUp,
        long ticket) {
    /** Puts a later group, and then a later term, last. */
    public static final Comparator<RunStanding> BY_AGE =
            Comparator.comparingLong((RunStanding run) -> run.group().serial()).thenComparingLong(RunStanding::term);

    /** Returns the members and the node that is joining them. */
    public Group invited() {
        return joining == null ? members : members.with(joining);
    }
}
