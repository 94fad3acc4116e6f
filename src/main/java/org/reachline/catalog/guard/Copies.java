package org.reachline.catalog.guard;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;

/**
 * Ranks copies of one catalog. Their logs' ends are not enough for that: old disks that have missed a change of members
 * may have elected a leader among themselves, and then only seem more complete.
 *
 * @param withoutCopy the names of the nodes that answered that they have none
 */
public record Copies(List<MemberStanding> standings, Set<String> withoutCopy) {
    /** Returns the copy to go on from. It has an empty log only if all have. */
    public Optional<MemberStanding> best() {
        return best(_ -> true);
    }

    /** Of equally good copies, returns one that is preferred. */
    public Optional<MemberStanding> best(Predicate<MemberStanding> preferred) {
        return standings.stream()
                .max(Comparator.comparing(MemberStanding::holdsLog)
                        .thenComparing(standing -> standing.group().generation(), Generations::compare)
                        .thenComparing(standing -> !isStale(standing))
                        .thenComparing(MemberStanding::last)
                        .thenComparing(preferred::test));
    }

    /** Tells whether a copy lacks a change of members that another one holds. */
    public boolean isStale(MemberStanding copy) {
        return missedBy(copy).isPresent();
    }

    /** Returns the newest members that a copy lacks and another one holds. */
    public Optional<Roster> missedBy(MemberStanding copy) {
        return standings.stream()
                .filter(MemberStanding::reachesRoster)
                .map(MemberStanding::roster)
                .filter(roster -> copy.lacks(roster) && !isUndone(roster))
                .max(Comparator.comparing(Roster::since));
    }

    /**
     * Tells whether the catalog was restored to a time before a change of members: some have gone on without it, and
     * together with those that hold nothing they are most of its members. A minority of bad disks cannot cause that.
     */
    public boolean isUndone(Roster roster) {
        List<MemberStanding> members = standings.stream()
                .filter(standing -> roster.group().contains(standing.member()))
                .toList();
        long without = roster.group().names().stream()
                .filter(name -> withoutCopy.contains(name)
                        || members.stream()
                                .filter(member -> member.member().name().equals(name))
                                .anyMatch(member -> !member.holdsLog() || member.wentOnWithout(roster)))
                .count();
        return without > roster.group().members().size() / 2
                && standings.stream().anyMatch(standing -> standing.wentOnWithout(roster));
    }
}
