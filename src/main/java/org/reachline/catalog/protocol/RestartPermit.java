package org.reachline.catalog.protocol;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * What lets the catalog start again while one member is away. It is a value in the catalog's own table.
 *
 * <p>While the table holds a permit, a write is acknowledged only once it has one copy more than a majority of the members. That one may be on a
 * <em>witness</em>: a worker that stores only how far the log goes. A founding without one member hears all other members and all witnesses. So it
 * hears as many of those copies as a majority, and one of them is right although any minority of the disks are older images.
 *
 * <p>A write that all named members have is acknowledged too, if they are at least three, so that all workers may be lost at once. A founding hears most of those members.
 *
 * <p>A permit is first written, and granted only once that write is acknowledged. It ends by the same two steps in reverse. So a log that shows it
 * as granted proves that every later leader has kept to it, until a write that such a founding would see. See {@code journal/restart-permits.md}.
 *
 * @param catalogId it is void in any other catalog, so that a recovery needs none of these nodes
 * @param number is drawn anew for each permit, and the witnesses store it
 * @param named the members that the operator has named, or none while one of them is displaced
 */
public record RestartPermit(
        String catalogId, long number, Group members, Set<String> named, List<Peer> witnesses, boolean granted) {
    /** Ends with the version of the format. A leader keeps to every version, so a later one needs a later protocol. */
    public static final String KEY = "catalog/restart-permit/2";

    /** Of fewer named members, one may be away and the other an image. The operator leaves so few by removing members from a grown catalog. */
    private static final int LEAST_NAMED = 3;

    /** Reads the value of {@link #KEY}, unless it is absent or void. */
    public static Optional<RestartPermit> of(Optional<byte[]> value, String catalogId) {
        return value.map(RestartPermit::read).filter(permit -> permit.catalogId.equals(catalogId));
    }

    /** Reads a value of {@link #KEY}, whichever catalog it is of. */
    public static RestartPermit read(byte[] value) {
        return Cbor.read(value, RestartPermit.class);
    }

    /** Returns the copies that outlast one absent member, and older images of a minority of the members' disks. */
    public static int copiesFor(Group members) {
        return members.members().size() / 2 + 2;
    }

    /** Tells whether a write may be acknowledged that the members with these names have synced, and perhaps a witness. */
    public boolean isMetBy(Set<String> holders, boolean isAttested) {
        return holders.size() + (isAttested ? 1 : 0) >= copiesFor(members)
                || (named.size() >= LEAST_NAMED && holders.containsAll(named));
    }

    public RestartPermit withGrant(boolean isGranted) {
        return new RestartPermit(catalogId, number, members, named, witnesses, isGranted);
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
