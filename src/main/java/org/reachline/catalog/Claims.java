package org.reachline.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;

/**
 * The catalogs whose copies lie on the nodes' disks, while none has run under the connection file's certificate. That is
 * so after a change of secret, and in an upgrade from a release that stored no certificate. More than one may then name
 * the file's members, and all but one may be other clusters'.
 */
final class Claims {
    /** The lists of one catalog's copies, and how many of those are on members. */
    private record Claim(Roster roster, int members) {}

    private final List<Claim> claims = new ArrayList<>();
    private final Listing file;
    private final int silent;

    Claims(Census census, Listing file) {
        this.file = file;
        silent = census.silent(file.members()).size();
        Set<Long> processes = new HashSet<>();
        for (MemberStanding node : census.answers().values()) {
            Roster list = claimOf(node);
            if (list != null && file.trustIn(list) != Listing.Trust.FOREIGN && processes.add(node.process())) {
                boolean member = Stream.concat(file.members().stream(), list.group().members().stream())
                        .anyMatch(each -> census.has(each, node::isOfSameNodeAs));
                add(list, member ? 1 : 0);
            }
        }
        claims.sort(Comparator.comparingInt(Claim::members).reversed());
    }

    boolean areContested() {
        return claims.size() > 1;
    }

    /** Tells whether a group may be founded under a list without the operator. */
    boolean allow(Roster roster) {
        return file.trustIn(roster) == Listing.Trust.PROVEN
                || claims.isEmpty()
                || ofMostMembers().filter(roster::isAkinTo).isPresent();
    }

    /**
     * Returns the list that a recovery goes on with. If the members' disks do not decide, it is the only one that has all
     * of the file's members, or of those the only one that is not from before an upgrade.
     */
    Optional<Roster> forRecovery() {
        List<Roster> fitting = claims.stream()
                .map(Claim::roster)
                .filter(list -> file.members().stream().allMatch(list.group()::contains))
                .toList();
        return ofMostMembers()
                .or(() -> only(fitting))
                .or(() -> only(fitting.stream()
                        .filter(list -> !list.certificates().isEmpty())
                        .toList()));
    }

    /** Returns the list that more members hold than any other, whatever the silent ones hold. */
    private Optional<Roster> ofMostMembers() {
        return claims.stream()
                .findFirst()
                .filter(first ->
                        !areContested() || first.members() > claims.get(1).members() + silent)
                .map(Claim::roster);
    }

    private void add(Roster list, int members) {
        Claim joined = new Claim(list, members);
        for (Iterator<Claim> known = claims.iterator(); known.hasNext(); ) {
            Claim claim = known.next();
            if (claim.roster().isAkinTo(list)) {
                known.remove();
                joined = new Claim(file.choose(joined.roster(), claim.roster()), joined.members() + claim.members());
            }
        }
        claims.add(joined);
    }

    /** A copy's label has the list from when it was made, and its node may know a newer one of the same catalog. */
    private static @Nullable Roster claimOf(MemberStanding node) {
        Roster ofCopy = node.ofCopy();
        if (ofCopy == null || ofCopy.showsNoPast()) {
            return null;
        }
        Roster newest = node.roster();
        return newest != null && newest.isAkinTo(ofCopy) ? newest : ofCopy;
    }

    private static Optional<Roster> only(List<Roster> lists) {
        return lists.size() == 1 ? Optional.of(lists.getFirst()) : Optional.empty();
    }
}
