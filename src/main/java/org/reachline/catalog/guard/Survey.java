package org.reachline.catalog.guard;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/**
 * A member's own standing, and those that others of its catalog gave it since it started.
 *
 * @param withoutCopy the names of the nodes that answered that they have no copy
 */
public record Survey(MemberStanding own, List<MemberStanding> others, Set<String> withoutCopy) {
    /** Is more terms than a catalog can have gone through beyond its backup, if the clock is too slow to tell. */
    private static final long RESTORE_LEAP = 1000;

    public Copies copies() {
        return new Copies(all().toList(), withoutCopy);
    }

    /** Returns the members as the most complete log has them. */
    public Group group() {
        return best().group();
    }

    public Roster roster() {
        return best().roster();
    }

    /** Returns the nodes whose answers may matter. */
    public List<Peer> named() {
        return all().flatMap(
                        standing -> Stream.concat(standing.group().members().stream(), standing.strangers().stream()))
                .distinct()
                .toList();
    }

    /**
     * Returns the nodes that may hold a better copy, and have not answered: the members, those of any newer roster, and
     * those that a connection file names and no copy has heard of.
     */
    public List<String> silent() {
        MemberStanding best = best();
        Stream<Peer> newer = all().map(MemberStanding::roster)
                .filter(roster -> best.lacks(roster) && !copies().isUndone(roster))
                .flatMap(roster -> roster.group().members().stream());
        Stream<Peer> strangers = all().flatMap(standing -> standing.strangers().stream())
                .filter(node -> all().noneMatch(standing ->
                        standing.roster().hasSeen(node) && !standing.strangers().contains(node)));
        Stream<String> further =
                Stream.concat(newer, strangers).map(Peer::name).filter(name -> !withoutCopy.contains(name));
        return Stream.concat(best.group().names().stream(), further)
                .filter(name ->
                        all().noneMatch(standing -> standing.member().name().equals(name)))
                .distinct()
                .toList();
    }

    /**
     * Returns why this copy must be given up: another holds a later generation, or a confirmed leader that has missed
     * nothing of this copy's members has no place for it.
     */
    public Optional<Departure> departure() {
        if (best().holdsLog() && group().isLaterThan(own.group())) {
            return Optional.of(Departure.supersededBy(group()));
        }
        return confirmedLeader()
                .filter(leader -> !leader.invited().contains(own.member()))
                .filter(leader -> !(own.reachesRoster() && leader.lacks(own.roster())))
                .map(leader -> new Departure(leader.group().generation(), leader.last()));
    }

    /** Returns the roster with which this member must start anew, since its history is not the catalog's. */
    public Optional<Roster> replacement() {
        return confirmedLeader()
                .or(this::bestOfAll)
                .filter(better -> better.invited().contains(own.member()))
                .filter(better -> missed().isPresent() || better.wentOnWithout(own.roster()))
                .map(MemberStanding::roster);
    }

    /** Returns the members that another copy holds, and without which this one has gone on or still leads. */
    public Optional<Roster> missed() {
        return copies().missedBy(own).filter(roster -> own.wentOnWithout(roster) || own.leads());
    }

    /** Tells whether others have gone on without members that this copy knows of. */
    public boolean isPassedOver() {
        return others.stream().anyMatch(other -> other.wentOnWithout(own.roster()));
    }

    /** Tells whether all have answered, and a write that one of them knew to be committed is in no log. */
    public boolean showsLoss() {
        return silent().isEmpty()
                && all().filter(standing -> !copies().isStale(standing))
                        .anyMatch(standing -> standing.acknowledged().compareTo(best().last()) > 0);
    }

    /** Returns the best of all copies, if this admitted member needs its log, and no member that counts has that. */
    public Optional<MemberStanding> absentBetter() {
        return bestOfAll()
                .filter(best -> own.admitted()
                        && own.holdsLog()
                        && best.group().generation() == own.group().generation()
                        && all().noneMatch(other -> other.leads()
                                || (other.admitted() && other.last().compareTo(best.last()) >= 0)));
    }

    /** Returns the floor, if these standings are enough to know one. */
    public Optional<Floor> floor() {
        if (departure().isPresent()
                || others.stream().anyMatch(other -> other.group().isLaterThan(own.group()))) {
            return Optional.empty();
        }
        Optional<MemberStanding> leader = confirmedLeader();
        return leader.or(this::bestOfAll)
                .filter(better -> better.invited().contains(own.member()))
                .filter(better -> missed().isEmpty() && !better.lacks(own.roster()))
                .map(better -> new Floor(
                        leader.isPresent() ? Math.max(better.term(), own.term()) : termOfAll(), better.last()));
    }

    /**
     * Returns a leader beyond whose term a majority of the whole group, not counting this member, has not moved. No
     * later leader was elected, then, and this one holds all that this member ever acknowledged.
     */
    private Optional<MemberStanding> confirmedLeader() {
        return others.stream()
                .filter(leader -> leader.leads() && leader.admitted() && !copies().isStale(leader))
                .filter(this::isConfirmed)
                .findFirst();
    }

    private boolean isConfirmed(MemberStanding leader) {
        long confirmations = others.stream()
                .filter(other -> other.admitted()
                        && other.term() <= leader.term()
                        && leader.group().contains(other.member())
                        && !other.wentOnWithout(leader.roster()))
                // A node that is known under two machines answers twice.
                .map(other -> other.member().name())
                .distinct()
                .count();
        return confirmations > leader.group().members().size() / 2;
    }

    /**
     * Once all have answered, whatever survives anywhere is in the most complete log. If that is empty, everything is
     * lost. Only the operator may accept that, or the loss of a part.
     */
    private Optional<MemberStanding> bestOfAll() {
        return Optional.of(best()).filter(best -> silent().isEmpty() && best.holdsLog() && !showsLoss());
    }

    /**
     * If all have restarted, all may be on backups. The catalog then goes on in terms that it cannot have used, since
     * Raft takes two entries of one term and index for the same. Attempts are numbered by their term too.
     */
    private long termOfAll() {
        long highest = all().mapToLong(MemberStanding::term).max().orElseThrow();
        if (all().anyMatch(MemberStanding::admitted)) {
            return highest;
        }
        long clock = best().roster().origin().termClock();
        if (highest <= clock) {
            return clock;
        }
        boolean restored = all().filter(MemberStanding::holdsLog).count()
                <= group().members().size() / 2;
        return highest + (restored ? RESTORE_LEAP : 0);
    }

    private MemberStanding best() {
        return copies().best().orElseThrow();
    }

    private Stream<MemberStanding> all() {
        return Stream.concat(Stream.of(own), others.stream());
    }
}
