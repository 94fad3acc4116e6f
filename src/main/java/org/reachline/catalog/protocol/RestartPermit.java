package org.reachline.catalog.protocol;

import java.util.List;
import java.util.Optional;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * What lets the catalog start again while one member is away. It is a value in the catalog's own table.
 *
 * <p>While the table holds a permit, a write is acknowledged only once {@code copies} nodes have it. One of these may be a <em>witness</em>: a
 * worker that stores only how far the log goes. A founding without one member hears all other members and all witnesses. So it hears all but one
 * of those nodes, and at least one of them is right although {@code copies - 2} disks are older images.
 *
 * <p>A permit is first written, and granted only once that write is acknowledged. It ends by the same two steps in reverse. So a log that shows it
 * as granted proves that every later leader has kept to it, until a write that such a founding would see. See {@code journal/restart-permits.md}.
 *
 * @param catalogId it is void in any other catalog, so that a recovery needs none of these nodes
 * @param number is drawn anew for each permit, and the witnesses store it
 * @param witnesses are none if a majority of the members is enough copies
 */
public record RestartPermit(
        String catalogId, long number, Group members, List<Peer> witnesses, int copies, boolean granted) {
    /** Ends with the version of the format. A leader keeps to every version, so a later one needs a later protocol. */
    public static final String KEY = "catalog/restart-permit/1";

    /** Reads the value of {@link #KEY}, unless it is absent or void. */
    public static Optional<RestartPermit> of(Optional<byte[]> value, String catalogId) {
        return value.map(bytes -> Cbor.read(bytes, RestartPermit.class))
                .filter(permit -> permit.catalogId.equals(catalogId));
    }

    /** Returns the copies that outlast one absent member, and older images of a minority of so many members' disks. */
    public static int copiesFor(int members) {
        return Math.max(1, (members - 1) / 2) + 2;
    }

    public RestartPermit withGrant(boolean isGranted) {
        return new RestartPermit(catalogId, number, members, witnesses, copies, isGranted);
    }

    /** Returns the call that has a witness store a reach. */
    public CatalogRequest.Attest attesting(Reach reach) {
        return new CatalogRequest.Attest(catalogId, number, reach);
    }

    /** Tells whether these members may be founded without one of them. */
    public boolean allowsFoundingOf(Group listed) {
        return granted && members.isSameAs(listed);
    }
}
