package org.reachline.catalog.protocol;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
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
 * @param madeIn the {@linkplain GroupId#random group} that issued it, after a change of members or at its founding, or else 0
 * @param recoveredUpTo the last recovery has accepted what the copies of groups up to this {@linkplain GroupId#serial
 *     serial} have lost. It is 0 if there was none.
 * @param seen the addresses at which there are or may have been members. The leader keeps calling them.
 * @param certificates the digests of those under which this catalog has run. They tell it from another cluster's.
 * @param lineage which of the cluster's catalogs this is
 */
public record Roster(
        Edition edition,
        Group group,
        long madeIn,
        long recoveredUpTo,
        Set<Peer> seen,
        Set<String> certificates,
        Lineage lineage) {
    /** Lists that nobody has issued may share an edition. A catalog seldom shrinks, so the longer is then the newer. */
    private static final Comparator<Roster> ORDER = Comparator.comparing(Roster::edition)
            .thenComparingInt(roster -> roster.group.members().size())
            .thenComparing(roster -> roster.group.addresses().toString());

    public Roster {
        seen = Stream.concat(seen.stream(), group.members().stream())
                .map(Group::addressOf)
                .collect(ImmutableSet.toImmutableSet());
        certificates = ImmutableSet.copyOf(certificates);
        // Releases up to 0.6.0 stored none.
        lineage = requireNonNullElse(lineage, Lineage.FIRST);
    }

    /** Returns the list of a catalog that has never run. */
    public static Roster first(Group members) {
        return new Roster(Edition.FIRST, members, 0, 0, Set.of(), Set.of(), Lineage.FIRST);
    }

    /** Returns the list that follows a change of members, which a group has committed by a position. */
    public Roster changedTo(Group members, GroupId group, Position committed) {
        Edition issued = Comparators.max(edition.next(), Edition.at(group, committed));
        return new Roster(issued, members, group.random(), recoveredUpTo, seen, certificates, lineage);
    }

    /** Returns the list of a new catalog, which replaces this one and those with some further ids. */
    public Roster recoveredOn(Group members, long highestSerial, Collection<String> furtherIds) {
        long upTo = Longs.max(1, recoveredUpTo, highestSerial);
        return new Roster(edition.next(), members, 0, upTo, seen, certificates, lineage.successor(furtherIds));
    }

    public Roster having(Collection<Peer> nodes) {
        return new Roster(
                edition, group, madeIn, recoveredUpTo, Sets.union(seen, Set.copyOf(nodes)), certificates, lineage);
    }

    public Roster knownBy(Set<String> more) {
        return new Roster(edition, group, madeIn, recoveredUpTo, seen, Sets.union(certificates, more), lineage);
    }

    /** Returns this with the note that its catalog has been started. */
    public Roster served() {
        return new Roster(
                edition,
                group,
                madeIn,
                recoveredUpTo,
                seen,
                certificates,
                new Lineage(lineage.id(), lineage.predecessors(), true));
    }

    /** Neither of two {@linkplain Lineage rivals} is newer. */
    public boolean isNewerThan(Roster other) {
        return hasIdOf(other) ? ORDER.compare(this, other) > 0 : lineage.covers(other.lineage.id());
    }

    public boolean hasIdOf(Roster other) {
        return lineage.id().equals(other.lineage.id());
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
        if (other.isNewerThan(this)) {
            return other.mergedWith(this);
        }
        Roster merged = having(other.seen).knownBy(other.certificates);
        return hasIdOf(other) && other.lineage.hasServed() ? merged.served() : merged;
    }
}
