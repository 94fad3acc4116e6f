package org.reachline.catalog.guard;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Standing;

/** A member's own standing, and those that others gave it since it started. */
public record Survey(Standing own, List<Standing> others) {
    /** Returns the members as the most complete log has them. */
    public Group group() {
        return best().group();
    }

    /** Returns the other members that gave no standing. */
    public List<String> silent() {
        return group().names().stream()
                .filter(name ->
                        all().noneMatch(standing -> standing.member().name().equals(name)))
                .toList();
    }

    /**
     * Returns why this copy must be given up: there is a later generation, or a confirmed leader has no place for it.
     */
    public Optional<Departure> departure() {
        if (group().generation() > own.group().generation()) {
            return Optional.of(Departure.supersededBy(group()));
        }
        return confirmedLeader()
                .filter(leader -> !leader.invited().contains(own.member()))
                .map(leader -> new Departure(leader.group().generation(), leader.last()));
    }

    /** Tells whether all have answered, and a write that one of them knew to be committed is in no log. */
    public boolean showsLoss() {
        return silent().isEmpty()
                && all().filter(this::isCredible)
                        .anyMatch(standing -> standing.acknowledged().compareTo(best().last()) > 0);
    }

    /** Returns the floor, if these standings are enough to know one. */
    public Optional<Floor> floor() {
        if (departure().isPresent()
                || others.stream().anyMatch(other -> other.group().hasOutgrown(own.group()))) {
            return Optional.empty();
        }
        return confirmedLeader()
                .map(leader -> new Floor(Math.max(leader.term(), own.term()), leader.last()))
                .or(this::floorOfAll);
    }

    /**
     * Returns a leader beyond whose term a majority of the whole group, not counting this member, has not moved. No
     * later leader was elected, then, and this one holds all that this member ever acknowledged.
     */
    private Optional<Standing> confirmedLeader() {
        return others.stream()
                .filter(leader -> leader.leads() && leader.admitted() && isCredible(leader) && isConfirmed(leader))
                .findFirst();
    }

    private boolean isConfirmed(Standing leader) {
        long confirmations = others.stream()
                .filter(other -> other.admitted()
                        && other.term() <= leader.term()
                        && leader.group().contains(other.member()))
                .count();
        return confirmations > leader.group().members().size() / 2;
    }

    /**
     * Once all have answered, whatever survives anywhere is in the most complete log. If that is empty, everything is
     * lost. Only the operator may accept that, or the loss of a part.
     */
    private Optional<Floor> floorOfAll() {
        if (!silent().isEmpty()
                || !group().contains(own.member())
                || best().last().equals(Position.NONE)
                || showsLoss()) {
            return Optional.empty();
        }
        return Optional.of(new Floor(all().mapToLong(Standing::term).max().orElseThrow(), best().last()));
    }

    private Standing best() {
        return all().filter(this::isCredible).max(Standing.BY_COMPLETENESS).orElseThrow();
    }

    /** A disk from the time when the catalog had one member elects itself, and its log then only seems complete. */
    private boolean isCredible(Standing other) {
        return !own.group().hasOutgrown(other.group());
    }

    private Stream<Standing> all() {
        return Stream.concat(Stream.of(own), others.stream());
    }
}
