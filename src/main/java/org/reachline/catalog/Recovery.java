package org.reachline.catalog;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.platform.transport.Peer;

/**
 * What a recovery has merged, and so what the catalog may lack: whatever was acknowledged after {@code lastChange} and
 * reached only members in {@code unheard}.
 *
 * @param catalogId the new catalog's, for the connection file
 * @param sources the nodes that had a copy; empty if none had one, and the catalog starts empty
 * @param lastChange when the latest of those last changed; empty if none ever did
 * @param unheard the former members that did not answer, or had lost their copy
 * @param unwritable the former members that answered, and were left out since they cannot write a copy to their disks
 * @param earlier whether an earlier call has done the work. Which copies that found is then not known.
 * @param leftovers the copies that are not merged, or only in part
 */
public record Recovery(
        String catalogId,
        List<Peer> sources,
        Optional<Instant> lastChange,
        List<Peer> unheard,
        List<Peer> unwritable,
        List<Peer> members,
        boolean earlier,
        List<Leftover> leftovers) {}
