package org.reachline.catalog.protocol;

import com.google.common.collect.ImmutableSet;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.reachline.platform.transport.Peer;

/**
 * Whose a copy is, and the newest members that it knows to be committed. A copy's roster never goes back, even while
 * its log is older.
 *
 * @param certificates the digests of the certificates under which this catalog has run. They tell it from another
 *     cluster's, also after the credentials have changed. A copy from before they were stored may have none.
 * @param presumed whether the certificates are only that of a connection file, since the copy had stored none. The
 *     other members may then have only earlier ones.
 * @param since the entry that last changed the members, or a later one
 * @param seen the nodes that are known to be or to have been members
 */
public record Roster(
        Set<String> certificates, boolean presumed, Group group, Position since, Set<Peer> seen, Origin origin) {
    public Roster {
        certificates = ImmutableSet.copyOf(certificates);
        seen = union(seen, group.members());
    }

    /** Returns the roster with which a generation starts. */
    public static Roster first(Group group, Listing listing) {
        return new Roster(
                Set.of(listing.certificate()), false, group, group.start(), Set.copyOf(listing.members()), Origin.NONE);
    }

    /** Returns the roster of a copy that has not stored whose it is. */
    public static Roster presume(Group group, Position since, Listing listing) {
        Set<String> certificates = group.meets(listing.members()) ? Set.of(listing.certificate()) : Set.of();
        return new Roster(certificates, true, group, since, Set.of(), Origin.NONE);
    }

    /** Tells whether both are of one catalog, in any generation. */
    public boolean sharesCatalogWith(Roster other) {
        return !Collections.disjoint(certificates, other.certificates)
                || mayBeFellowOf(other)
                || isUnmarkedPastOf(other)
                || other.isUnmarkedPastOf(this);
    }

    /** Tells whether this has other members than an earlier roster of its generation. */
    public boolean outdates(Roster other) {
        return group.generation() == other.group.generation()
                && since.compareTo(other.since) > 0
                && !group.equals(other.group);
    }

    /** Tells whether this history has no place for a write that a copy with an earlier roster has committed. */
    public boolean leavesOut(Position write, Roster earlier) {
        return group.isLaterThan(earlier.group)
                ? write.compareTo(origin.inherited()) > 0
                : outdates(earlier) && write.compareTo(since) >= 0;
    }

    public boolean hasSeen(Peer node) {
        return new Group(group.generation(), List.of(node)).meets(seen);
    }

    /**
     * Returns the nodes of a connection file that may know better: those that this roster has not seen, or all if the
     * file has new credentials, since it may then be another cluster's on the same machines.
     */
    public List<Peer> strangers(Listing listing) {
        boolean familiar = certificates.isEmpty() || certificates.contains(listing.certificate());
        return listing.members().stream()
                .filter(node -> !(familiar && hasSeen(node)))
                .toList();
    }

    public List<Peer> formerMembers() {
        return seen.stream().filter(node -> !group.contains(node)).toList();
    }

    /** Returns the other addresses at which the members' names have been seen. Such a one may still reach the member. */
    public List<Peer> namesakes() {
        return seen.stream()
                .filter(node -> group.contains(node) && !group.meets(List.of(node)))
                .toList();
    }

    public Roster changedTo(Group members, Position entry) {
        return new Roster(certificates, presumed, members, entry, seen, origin);
    }

    /** Returns a later roster, with all that this one remembers. */
    public Roster followedBy(Roster later) {
        return new Roster(
                union(certificates, later.certificates),
                presumed && later.presumed,
                later.group,
                later.since,
                union(seen, later.seen),
                later.origin);
    }

    public Roster having(Collection<Peer> formerMembers) {
        return new Roster(certificates, presumed, group, since, union(seen, formerMembers), origin);
    }

    public Roster recoveredFrom(Position inherited) {
        long headStart = Math.max(0, group.start().term() - Instant.now().getEpochSecond());
        return new Roster(certificates, presumed, group, since, seen, new Origin(inherited, headStart));
    }

    public Roster knownBy(Collection<String> moreCertificates) {
        return new Roster(union(certificates, moreCertificates), presumed, group, since, seen, origin);
    }

    /** Takes on the certificate of a connection file that names one of the members. For a copy that has caught up. */
    public Roster claimedBy(Listing listing) {
        return group.meets(listing.members())
                ? new Roster(union(certificates, Set.of(listing.certificate())), false, group, since, seen, origin)
                : this;
    }

    /** A presumed certificate tells nothing against a copy of the same generation with a member in common. */
    private boolean mayBeFellowOf(Roster other) {
        return (presumed || other.presumed)
                && group.generation() == other.group.generation()
                && group.meets(other.group.members());
    }

    /** A copy without a certificate is known by its members, and supersedes no copy of an earlier generation. */
    private boolean isUnmarkedPastOf(Roster other) {
        return certificates.isEmpty() && !group.isLaterThan(other.group) && group.meets(other.seen);
    }

    private static <T> Set<T> union(Collection<T> some, Collection<T> more) {
        return ImmutableSet.<T>builder().addAll(some).addAll(more).build();
    }
}
