package org.reachline.catalog;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * How the members differ from those that the operator has <em>named</em>, by the leaders' own changes. It is a value in the catalog's table, and
 * is written before each such change.
 *
 * @param catalogId a recovery gives up the displaced members, and names the appointed ones unless three named ones are left
 * @param appointed the names of the workers that a leader has made members
 * @param displaced the named members that a leader has replaced. Each gets its place back when it returns.
 */
record Appointments(String catalogId, Set<String> appointed, List<Peer> displaced) {
    /** Ends with the version of the format. */
    static final String KEY = "catalog/appointments/1";

    /** Reads the value of {@link #KEY}, and leaves out the changes that were noted and have not been made. */
    static Appointments of(Optional<byte[]> value, String catalogId, Group members) {
        return value.map(bytes -> Cbor.read(bytes, Appointments.class))
                .flatMap(noted -> noted.catalogId.equals(catalogId) ? Optional.of(noted) : noted.afterRecovery(members))
                .map(noted -> new Appointments(
                        catalogId,
                        Set.copyOf(Sets.intersection(noted.appointed, Set.copyOf(members.names()))),
                        noted.displaced.stream()
                                .filter(node -> members.member(node.name()).isEmpty())
                                .toList()))
                .orElse(new Appointments(catalogId, Set.of(), List.of()));
    }

    private Optional<Appointments> afterRecovery(Group members) {
        boolean keepsEnough =
                Sets.difference(Set.copyOf(members.names()), appointed).size() >= MemberPlan.LEAST_NAMED_TO_GROW;
        return keepsEnough ? Optional.of(new Appointments(catalogId, appointed, List.of())) : Optional.empty();
    }

    /** Returns how many members the operator has named. */
    int named(Group members) {
        return members.members().size() - appointed.size() + displaced.size();
    }

    boolean hasAppointed(Peer node) {
        return appointed.contains(node.name());
    }

    boolean hasDisplaced(String name) {
        return displaced.stream().anyMatch(node -> node.name().equals(name));
    }

    /** Returns the note for a leader's addition of a node. */
    Appointments adding(Peer node) {
        return hasDisplaced(node.name())
                ? this
                : new Appointments(catalogId, Sets.union(appointed, Set.of(node.name())), displaced);
    }

    /** Returns the note for a leader's removal of a member. */
    Appointments removing(Peer member) {
        return hasAppointed(member)
                ? this
                : new Appointments(
                        catalogId,
                        appointed,
                        Stream.concat(displaced.stream(), Stream.of(member)).toList());
    }

    /** Returns the note once the operator has decided about a node: as a member it is named, and otherwise not awaited. */
    Appointments without(String name) {
        return new Appointments(
                catalogId,
                Sets.difference(appointed, Set.of(name)),
                displaced.stream().filter(node -> !node.name().equals(name)).toList());
    }

    CompletableFuture<Void> writeTo(Catalog.Lead lead) {
        return lead.write(Map.of(KEY, Cbor.write(this)), Set.of());
    }
}
