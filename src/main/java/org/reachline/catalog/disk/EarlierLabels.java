package org.reachline.catalog.disk;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.reachline.catalog.protocol.Edition;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * Reads the labels of releases up to 0.4.0. Those resumed one group from its disks, and numbered its recoveries as
 * <em>generations</em>: 1 for a new catalog, and otherwise by the clock.
 */
final class EarlierLabels {
    private static final int TERM_BITS = 33;

    private static final long FIRST_SECOND =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
    private static final long TERM_LEAP = 1000;

    /** Version 1. */
    record Members(long generation, List<Peer> members) {}

    /** Version 2. A certificate that is {@code presumed} is only that of a connection file. */
    @JsonIgnoreProperties("origin")
    record Dated(Set<String> certificates, boolean presumed, Members group, Position since, Set<Peer> seen) {}

    private EarlierLabels() {}

    /** The members are dated by the last write that the copy knew of, since this version did not note their change. */
    static CopyLabel ofVersion1(byte[] body, Position written, Listing listing) {
        Members stored = Cbor.read(body, Members.class);
        // A recovery has left the file's other nodes out. Without one, they may have joined since, and must be heard.
        boolean fileIsKnown = stored.generation() != 1 && new Group(stored.members()).meets(listing.members());
        return convert(
                new Dated(Set.of(), true, stored, written, fileIsKnown ? Set.copyOf(listing.members()) : Set.of()));
    }

    static CopyLabel ofVersion2(byte[] body) {
        return convert(Cbor.read(body, Dated.class));
    }

    /** A generation has the second of its recovery in its high bits, or is about that second itself. */
    static GroupId groupOf(long generation) {
        long second = generation >> TERM_BITS > 0 ? generation >> TERM_BITS : generation - TERM_LEAP - FIRST_SECOND;
        return new GroupId(generation == 1 ? 1 : (FIRST_SECOND + Math.max(0, second)) * 1000, 0);
    }

    private static CopyLabel convert(Dated old) {
        GroupId group = groupOf(old.group().generation());

        return new CopyLabel(
                group,
                new Roster(
                        Edition.at(group, old.since()),
                        new Group(old.group().members()),
                        0,
                        0,
                        old.seen(),
                        old.presumed() ? Set.of() : old.certificates(),
                        Lineage.FIRST));
    }
}
