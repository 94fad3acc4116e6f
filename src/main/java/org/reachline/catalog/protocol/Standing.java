package org.reachline.catalog.protocol;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.reachline.transport.Peer;

/**
 * Where a member stands at one moment.
 *
 * @param joining the node that this member, as the leader, is adding to the group
 * @param last the end of its log
 * @param acknowledged the last write that it knew to be committed, even if its log has since lost that
 * @param admitted whether its votes and acknowledgements count again since it last started
 */
public record Standing(
        Peer member,
        Group group,
        @Nullable Peer joining,
        long term,
        Position last,
        Position acknowledged,
        boolean admitted,
        boolean leads) {
    /** Orders members from the least complete copy to the most. */
    public static final Comparator<Standing> BY_COMPLETENESS = Comparator.comparingLong(
                    (Standing standing) -> standing.group().generation())
            .thenComparing(Standing::last);

    /** Returns the members and the node that is joining them. */
    public Group invited() {
        return joining == null ? group : group.with(joining);
    }
}
