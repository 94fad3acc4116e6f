package org.reachline.catalog;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.reachline.platform.transport.Peer;

/**
 * What a recovery kept, and so what it may have lost: whatever was acknowledged after {@code lastChange} and reached
 * only members in {@code unheard}.
 *
 * @param source the node whose copy was kept; empty if none had one, and the catalog starts empty
 * @param lastChange when that copy last changed; empty if it never did
 * @param unheard the former members that did not answer, or had lost their copy
 * @param unwritable the former members that answered, and were left out since they cannot write a copy to their disks
 * @param earlier whether an earlier call has done the work. Which copy that kept is then not known.
 */
public record Recovery(
        Optional<Peer> source,
        Optional<Instant> lastChange,
        List<Peer> unheard,
        List<Peer> unwritable,
        List<Peer> members,
        boolean earlier) {}
