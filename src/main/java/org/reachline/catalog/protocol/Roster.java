package org.reachline.catalog.protocol;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.platform.transport.Peer;

/**
 * A list of the catalog's members. Every node stores the newest that it has heard of, and passes it on.
 *
 * @param madeIn the {@linkplain GroupId#random group} whose leader issued it after a change of members, or else 0
 * @param recoveredUpTo the last recovery has accepted what the copies of groups up to this {@linkplain GroupId#serial
 *     serial} have lost. It is 0 if there was none.
 * @param seen the addresses at which there are or may have been members. The leader keeps calling them.
 * @param certificates the digests of those under which this catalog has run. They tell it from another cluster's.
 */
public record Roster(
        Edition edition, Group group, long madeIn, long recoveredUpTo, Set<Peer> seen, Set<String> certificates) {
    /** Lists that nobody has issued may share an edition. A catalog seldom shrinks, so the longer is then the newer. */
    private static final Comparator<Roster> ORDER = Comparator.comparing(Roster::edition)
            .thenComparingInt(roster -> roster.group.members().size())
            .thenComparing(roster -> roster.group.addresses().toString());

    public Roster {
        seen = Stream.concat(seen.stream(), group.members().stream())
                .map(Group::addressOf)
                .collect(ImmutableSet.toImmutableSet());
        certificates = ImmutableSet.copyOf(certificates);
    }

    /** Returns the list of a catalog that has never run. */
    public static Roster first(Group members) {
        return new Roster(Edition.FIRST, members, 0, 0, Set.of(), Set.of());
    }

    /** Returns the list that follows a change of members in a running group. */
    public Roster changedTo(Group members, GroupId group, long nowMillis) {
        return new Roster(edition.next(nowMillis), members, group.random(), recoveredUpTo, seen, certificates);
    }

    public Roster recoveredOn(Group members, long highestSerial, long nowMillis) {
        long upTo = Longs.max(1, recoveredUpTo, highestSerial);
        return new Roster(edition.next(nowMillis), members, 0, upTo, seen, certificates);
    }

    public Roster having(Collection<Peer> nodes) {
        return new Roster(edition, group, madeIn, recoveredUpTo, Sets.union(seen, Set.copyOf(nodes)), certificates);
    }

    public Roster knownBy(Set<String> more) {
        return new Roster(edition, group, madeIn, recoveredUpTo, seen, Sets.union(certificates, more));
    }

    public boolean isNewerThan(Roster other) {
        return ORDER.compare(this, other) > 0;
    }

    public boolean hasSeen(Peer node) {
        return seen.contains(Group.addressOf(node));
    }

    /** Tells whether a copy that was made under another list is of this catalog. Early releases stored no certificate. */
    public boolean owns(Roster ofCopy) {
        return ofCopy.certificates.isEmpty() ? ofCopy.group.meets(seen) : sharesCertificateWith(ofCopy);
    }

    /** Tells whether this was only taken from a connection file, and so says nothing of whose a disk is. */
    public boolean showsNoPast() {
        return certificates.isEmpty() && edition.equals(Edition.FIRST);
    }

    /** Tells whether two lists share a certificate, or both are of releases that stored none. */
    public boolean isAkinTo(Roster other) {
        return sharesCertificateWith(other) || (certificates.isEmpty() && other.certificates.isEmpty());
    }

    boolean sharesCertificateWith(Roster other) {
        return !Collections.disjoint(certificates, other.certificates);
    }

    Roster mergedWith(Roster other) {
        return other.isNewerThan(this)
                ? other.mergedWith(this)
                : having(other.seen).knownBy(other.certificates);
    }
}
