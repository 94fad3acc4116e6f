package org.reachline.catalog;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/**
 * Tells this cluster's copies from those of others. That is in doubt after an upgrade or a change of secret, until a
 * copy has caught up and so has stored the connection file's certificate.
 *
 * @param nodes those that the caller knows as this cluster's
 * @param replies those of all nodes. One node may be in it twice, under different machines.
 */
record Ownership(List<Peer> nodes, Map<Peer, CatalogRequest.Look.Reply> replies) {
    /** What speaks for a copy being this cluster's catalog, from the least. */
    private enum Claim {
        /** It holds no write, so it cannot stand against a copy that does. */
        EMPTY,
        OTHER_ADDRESSES,
        SAME_ADDRESSES,
        SAME_CERTIFICATE
    }

    /** Returns the replies without those of other clusters' copies. */
    Map<Peer, CatalogRequest.Look.Reply> ownReplies() {
        Map<Peer, CatalogRequest.Look.Reply> kept = new HashMap<>();
        Predicate<MemberStanding> isOwn = isOwn();
        replies.forEach((node, reply) -> {
            MemberStanding copy = reply.standing();
            if (copy == null || isOwn.test(copy)) {
                kept.put(node, reply);
            } else if (claim(copy) == Claim.EMPTY && hasListedCertificate(copy)) {
                // It was formed again with new credentials, and will follow a recovery like an empty disk.
                kept.put(node, CatalogRequest.Look.Reply.of(null, false));
            }
        });
        return kept;
    }

    /** Returns all copies by their holders' names if one that counts as foreign may as well be the catalog, or none. */
    List<MemberStanding> inDoubt() {
        Claim best = standings().map(this::claim).max(Comparator.naturalOrder()).orElse(Claim.EMPTY);
        boolean rivalled = holders().filter(isOwn().negate()).anyMatch(other -> switch (best) {
            case EMPTY, SAME_CERTIFICATE -> false;
            case OTHER_ADDRESSES -> true;
            case SAME_ADDRESSES -> claim(other) == best;
        });
        return rivalled
                ? holders()
                        .distinct()
                        .sorted(Comparator.comparing(copy -> copy.member().name()))
                        .toList()
                : List.of();
    }

    /** A roster that is only presumed may fit several catalogs, so a fellow that knows its own speaks for it. */
    private Predicate<MemberStanding> isOwn() {
        Optional<Roster> own = bestFit(_ -> true)
                .map(best -> bestFit(fellow -> !fellow.roster().presumed()
                                && claim(fellow) != Claim.EMPTY
                                && fellow.roster().sharesCatalogWith(best))
                        .orElse(best));
        return copy -> own.filter(copy.roster()::sharesCatalogWith).isPresent();
    }

    private Optional<Roster> bestFit(Predicate<MemberStanding> wanted) {
        return standings()
                .filter(wanted)
                .max(Comparator.comparing(this::claim)
                        .thenComparing(MemberStanding::leads)
                        .thenComparingInt(copy -> -copy.strangers().size())
                        .thenComparingLong(copy -> nodes.stream()
                                .filter(copy.group().members()::contains)
                                .count()))
                .map(MemberStanding::roster);
    }

    private Claim claim(MemberStanding copy) {
        if (!copy.holdsLog() || copy.wasOnlyFormed()) {
            return Claim.EMPTY;
        }
        if (hasListedCertificate(copy)) {
            return Claim.SAME_CERTIFICATE;
        }
        // A roster that names no certificate has taken the connection file's nodes as seen, whoever they are.
        boolean known = copy.group().meets(List.of(copy.member()))
                || copy.group().meets(nodes)
                || (!copy.roster().certificates().isEmpty() && nodes.stream().anyMatch(copy.roster()::hasSeen));
        return known ? Claim.SAME_ADDRESSES : Claim.OTHER_ADDRESSES;
    }

    /** To a copy without the certificate of its holder's connection file, all nodes in that file are strangers. */
    private static boolean hasListedCertificate(MemberStanding copy) {
        return !copy.roster().presumed() && copy.strangers().isEmpty();
    }

    private Stream<MemberStanding> holders() {
        return standings().filter(MemberStanding::holdsLog);
    }

    private Stream<MemberStanding> standings() {
        return replies.values().stream()
                .map(CatalogRequest.Look.Reply::standing)
                .filter(Objects::nonNull);
    }
}
