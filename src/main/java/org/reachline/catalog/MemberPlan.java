package org.reachline.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.transport.Peer;

/**
 * Which node a leader should add to the catalog's members, or remove. It only computes.
 *
 * <p>The catalog is to have as many members as the operator has named. A silent member is replaced in the order that leaves a majority as large as
 * it was: of an odd number it is removed first, and to an even number the stand-in is added first. So no write comes to have fewer copies, and the
 * members that were running never come to depend on the stand-in.
 *
 * @param members each with the label of its machine
 * @param quiet the members that have missed the leader's last call
 * @param gone those of them that have been silent for long
 * @param leaving the nodes that are being stopped or drained
 * @param workers the nodes that are well, from the best
 */
record MemberPlan(
        Group members,
        Appointments appointments,
        String leader,
        Set<String> quiet,
        Set<String> gone,
        Set<String> leaving,
        List<Peer> workers) {

    /** Returns the node to add, or the member to remove. A node takes a place only if it {@code isFit}, and no named member goes before one is. */
    Optional<Peer> next(Predicate<Peer> isFit) {
        int size = members.members().size();
        int named = appointments.named(members).members().size();
        if (size > named) {
            // While a named member may yet be lost, the stand-ins that answer stay.
            boolean isCalm = gone.containsAll(quiet);
            return firstToGo(
                    member -> isOut(member) || (appointments.hasAppointed(member) && (isCalm || isQuiet(member))));
        }
        Stream<Peer> returned = workers.stream().filter(worker -> appointments.hasDisplaced(worker.name()));
        if (size == named && members.members().stream().noneMatch(this::isOut)) {
            // Its stand-in serves on while it is being copied to.
            return returned.filter(_ -> quiet.isEmpty()).filter(isFit).findFirst();
        }
        Optional<Peer> outgoing = size == named && size % 2 == 1 ? firstToGo(this::isOut) : Optional.empty();
        if (outgoing.filter(appointments::hasAppointed).isPresent()) {
            return outgoing;
        }
        return Stream.concat(returned, spares()).filter(isFit).findFirst().map(outgoing::orElse);
    }

    /** Tells whether a stand-in is leaving, and the members can yet be changed for that. */
    boolean awaitsHandOver() {
        return members.members().stream().anyMatch(this::isLeaving)
                && next(_ -> true).isPresent();
    }

    /** Tells whether a majority answers without the stand-ins that are leaving. */
    boolean outlastsThoseLeaving() {
        return members.hasMajority(member -> !isQuiet(member) && !isLeaving(member));
    }

    /** Chooses among those without whom a majority still answers. */
    private Optional<Peer> firstToGo(Predicate<Peer> mayGo) {
        return members.members().stream()
                .filter(mayGo)
                .filter(member -> members.without(member.name()).hasMajority(other -> !isQuiet(other)))
                .min(Comparator.<Peer, Boolean>comparing(member -> !isQuiet(member))
                        .thenComparing(member -> !isOut(member))
                        .thenComparing(member -> !appointments.hasAppointed(member))
                        .thenComparing(member -> !sharesMachine(member))
                        .thenComparing(member -> member.name().equals(leader)));
    }

    /** Returns the workers on machines that have no member who stays. */
    private Stream<Peer> spares() {
        return workers.stream()
                .filter(worker -> members.member(worker.name()).isEmpty() && !appointments.hasDisplaced(worker.name()))
                .filter(worker -> members.members().stream()
                        .noneMatch(member -> !isOut(member) && member.machine().equals(worker.machine())));
    }

    private boolean sharesMachine(Peer member) {
        return members.members().stream()
                .anyMatch(other -> !other.equals(member) && other.machine().equals(member.machine()));
    }

    private boolean isQuiet(Peer member) {
        return quiet.contains(member.name());
    }

    private boolean isOut(Peer member) {
        return gone.contains(member.name()) || isLeaving(member);
    }

    /** A named member that stops is expected back. */
    private boolean isLeaving(Peer member) {
        return leaving.contains(member.name()) && appointments.hasAppointed(member);
    }
}
