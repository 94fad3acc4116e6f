package org.reachline.catalog;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.platform.transport.Peer;

/**
 * Which node a leader should add to the catalog's members, or remove. It only computes.
 *
 * <p>The catalog is to have as many members as the operator has named, or five if at least three are named and there are five machines. So the
 * named members stay a majority as long as they are well, and all workers may go away at once.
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
    private static final int FULL_SIZE = 5;
    static final int LEAST_NAMED_TO_GROW = 3;

    /** Returns the node to add, or the member to remove. A worker is added only if it {@code isProven}, and is awaited until then. */
    Optional<Peer> next(Predicate<Peer> isProven) {
        List<Peer> staying = staying();
        List<Peer> spares = spares();
        int named = appointments.named(members);
        boolean grows = named >= LEAST_NAMED_TO_GROW && staying.size() + spares.size() >= FULL_SIZE;
        int wanted = grows ? Math.max(named, FULL_SIZE) : named;
        // While a member may yet be lost, no change is made that the catalog can do without.
        boolean isCalm = gone.containsAll(quiet);

        Optional<Peer> surplus = members.members().stream()
                .filter(member -> isOut(member) || (isCalm && appointments.hasAppointed(member)))
                .min(Comparator.<Peer, Boolean>comparing(member -> !gone.contains(member.name()))
                        .thenComparing(member -> !isOut(member))
                        .thenComparing(member -> !sharesMachine(member))
                        .thenComparing(member -> member.name().equals(leader)));
        if (members.members().size() > wanted && surplus.isPresent()) {
            return surplus;
        }
        Optional<Peer> returned = workers.stream()
                .filter(worker -> appointments.hasDisplaced(worker.name()))
                .findFirst();
        boolean lacksOne = staying.size() < wanted
                && (isCalm || staying.size() < members.members().size());
        return returned.filter(isProven)
                .or(() -> spares.stream().filter(_ -> lacksOne).filter(isProven).findFirst());
    }

    /** Returns one worker of each machine that has no member who stays. */
    private List<Peer> spares() {
        return workersApartFrom(staying());
    }

    /** Returns one worker of each machine that has no member. One image of a machine must not take two copies of a write. */
    List<Peer> witnesses() {
        return workersApartFrom(members.members());
    }

    /** Returns the named members, or none while one of them is displaced. */
    Set<String> namedIfAllPresent() {
        return appointments.displaced().isEmpty()
                ? Set.copyOf(Sets.difference(Set.copyOf(members.names()), appointments.appointed()))
                : Set.of();
    }

    /**
     * Tells whether workers have made the members five. A {@link RestartPermit} is then worth having even without a witness: a write needs four,
     * so the catalog outlasts as many losses at once as the named members would by themselves.
     */
    boolean hasGrown() {
        return members.members().size() == FULL_SIZE && appointments.named(members) < FULL_SIZE;
    }

    /** Returns the nodes that are being stopped, if the members that stay are a bare majority. */
    Set<String> leavingBesideBareMajority() {
        List<Peer> running = members.members().stream()
                .filter(member -> !quiet.contains(member.name()) && !leaving.contains(member.name()))
                .toList();
        boolean isBare = members.hasMajority(running::contains) && running.size() < RestartPermit.copiesFor(members);
        return isBare ? leaving : Set.of();
    }

    private List<Peer> workersApartFrom(List<Peer> nodes) {
        Set<String> machines = nodes.stream().map(Peer::machine).collect(Collectors.toCollection(HashSet::new));
        return workers.stream()
                .filter(worker -> members.member(worker.name()).isEmpty() && machines.add(worker.machine()))
                .toList();
    }

    /** Tells whether an appointed member is leaving, and the members can yet be changed for that. */
    boolean awaitsHandOver() {
        return members.members().stream().anyMatch(this::isLeaving)
                && next(_ -> true).isPresent();
    }

    private List<Peer> staying() {
        return members.members().stream().filter(member -> !isOut(member)).toList();
    }

    private boolean sharesMachine(Peer member) {
        return members.members().stream()
                .anyMatch(other -> !other.equals(member) && other.machine().equals(member.machine()));
    }

    private boolean isOut(Peer member) {
        return gone.contains(member.name()) || isLeaving(member);
    }

    /** A named member that stops is expected back. */
    private boolean isLeaving(Peer member) {
        return leaving.contains(member.name()) && appointments.hasAppointed(member);
    }
}
