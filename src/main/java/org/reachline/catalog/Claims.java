package org.reachline.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;

/**
 * The clusters whose copies lie on the members' disks, while none has run under the connection file's certificate. That is so after a change of
 * secret, and in an upgrade from a release that stored no certificate. Nothing then shows which of several is this cluster, since most disks
 * may be another's. So they must all agree, or else the catalog waits for the operator.
 */
final class Claims {
    static final String ADVICE =
            "Stop the nodes whose folders are another cluster's, or long out of date, and start them with empty ones";

    static final String SEVERAL_CLUSTERS =
            "The members hold copies of different catalogs, and none shows that it is this cluster's. " + ADVICE;

    private final Listing file;

    /** One list for each cluster. */
    private final List<Roster> claims;

    Claims(Census census, Listing file) {
        this.file = file;
        List<Roster> ofMembers = new ArrayList<>();
        List<Roster> ofOthers = new ArrayList<>();
        for (MemberStanding node : census.answers().values()) {
            Roster list = claimOf(node);
            if (list != null && file.trustIn(list) != Listing.Trust.FOREIGN) {
                boolean isMember = Stream.concat(file.members().stream(), list.group().members().stream())
                        .anyMatch(member -> census.has(member, node::isOfSameNodeAs));
                add(list, isMember ? ofMembers : ofOthers);
            }
        }
        claims = ofMembers.isEmpty() ? ofOthers : ofMembers;
    }

    /**
     * Tells whether a copy of a release up to 0.3.0 may be of another cluster than some other such copy. Their labels have only addresses, so their
     * jobs decide: no two clusters write the same record of a job.
     */
    static boolean dispute(Holding source, List<Holding> others) {
        return lacksCertificate(source)
                && !source.copy().someJobs().isEmpty()
                && others.stream()
                        .filter(Claims::lacksCertificate)
                        .map(other -> other.copy().someJobs())
                        .anyMatch(jobs -> !jobs.isEmpty()
                                && Collections.disjoint(jobs, source.copy().someJobs()));
    }

    private static boolean lacksCertificate(Holding held) {
        return held.madeUnder() == null || held.madeUnder().certificates().isEmpty();
    }

    boolean areContested() {
        return claims.size() > 1;
    }

    /** Tells whether a group may be founded under a list. */
    boolean allow(Roster roster) {
        return file.trustIn(roster) == Listing.Trust.PROVEN
                || claims.isEmpty()
                || agreed().filter(roster::isAkinTo).isPresent();
    }

    /** Returns the list of the only cluster, if there is just one. */
    Optional<Roster> agreed() {
        return claims.size() == 1 ? Optional.of(claims.getFirst()) : Optional.empty();
    }

    private void add(Roster list, List<Roster> known) {
        Roster joined = known.stream().filter(list::isAkinTo).reduce(list, file::choose);
        known.removeIf(list::isAkinTo);
        known.add(joined);
    }

    /** A copy's label has the list from when it was made, and its node may know a newer one of the same cluster. */
    private static @Nullable Roster claimOf(MemberStanding node) {
        Roster ofCopy = node.ofCopy();
        if (ofCopy == null || ofCopy.showsNoPast()) {
            return null;
        }
        Roster newest = node.roster();
        return newest != null && newest.isAkinTo(ofCopy) ? newest : ofCopy;
    }
}
