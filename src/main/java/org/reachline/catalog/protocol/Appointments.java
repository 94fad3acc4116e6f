package org.reachline.catalog.protocol;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * How the members differ from those that the operator has <em>named</em>. It is a value in the catalog's table, and is written before each change
 * of members.
 *
 * @param appointed the names of the stand-ins: workers that a leader has made members
 * @param displaced the named members that were removed while they were silent. Each gets its place back when it returns.
 * @param wanted the members that the last change was to lead to. Release 0.7.0 stored none.
 */
public record Appointments(
        String catalogId,
        Set<String> appointed,
        List<Peer> displaced,
        @Nullable Group wanted) {

    public static final String KEY = "catalog/appointments/1";

    /** Says that no worker stands in, and that the members may have been changing. */
    public static final Appointments UNKNOWN = new Appointments("", Set.of(), List.of(), null);

    /** A recovery by release 0.7.0 left the note as it was, and named the appointed members if fewer named ones were left. */
    private static final int LEAST_NAMED_AFTER_RECOVERY = 3;

    /** Reads the value of {@link #KEY}, and brings it {@linkplain #among up to date}. */
    public static Appointments of(Optional<byte[]> value, String catalogId, Group members) {
        return value.map(Appointments::read).orElse(UNKNOWN).among(catalogId, members);
    }

    public static Appointments read(byte[] value) {
        return Cbor.read(value, Appointments.class);
    }

    /** Leaves out the changes that were noted and have not been made. */
    public Appointments among(String presentId, Group members) {
        Set<String> standIns = Set.copyOf(Sets.intersection(appointed, Set.copyOf(members.names())));
        if (!catalogId.equals(presentId)) {
            boolean keepsThem = members.members().size() - standIns.size() >= LEAST_NAMED_AFTER_RECOVERY;
            return new Appointments(presentId, keepsThem ? standIns : Set.of(), List.of(), wanted);
        }
        List<Peer> away = displaced.stream()
                .filter(node -> members.member(node.name()).isEmpty())
                .toList();
        return new Appointments(presentId, standIns, away, wanted);
    }

    /** Returns the nodes that the operator has named, be they members at present or not. */
    public Group named(Group members) {
        return new Group(
                Stream.concat(members.members().stream().filter(member -> !hasAppointed(member)), displaced.stream())
                        .toList());
    }

    /** Tells whether a list of other members than these may have been issued, which some node may hold without anybody knowing. */
    public boolean mayHaveLeft(Group listed) {
        return wanted == null || !wanted.isSameAs(listed);
    }

    /** Tells whether the members have changed more than once since a list. No second change begins until a majority has stored the next list. */
    public boolean showsLostListAfter(Roster list) {
        Set<String> listed = Set.copyOf(list.group().names());
        long changes = wanted == null
                ? Sets.difference(appointed, listed).size()
                        + displaced.stream()
                                .map(Peer::name)
                                .filter(listed::contains)
                                .count()
                : Sets.symmetricDifference(listed, Set.copyOf(wanted.names())).size();
        return changes > 1 && catalogId.equals(list.lineage().id());
    }

    public boolean hasAppointed(Peer node) {
        return appointed.contains(node.name());
    }

    public boolean hasDisplaced(String name) {
        return displaced.stream().anyMatch(node -> node.name().equals(name));
    }

    /** Returns the note for an addition that names nobody. */
    public Appointments adding(Peer node) {
        return hasDisplaced(node.name())
                ? this
                : new Appointments(catalogId, Sets.union(appointed, Set.of(node.name())), displaced, wanted);
    }

    /** Returns the note for a removal after which a named member stays named. */
    public Appointments removing(Peer member) {
        return hasAppointed(member)
                ? this
                : new Appointments(
                        catalogId,
                        appointed,
                        Stream.concat(displaced.stream(), Stream.of(member)).toList(),
                        wanted);
    }

    /** Returns the note once the operator has named a stand-in. */
    public Appointments naming(String name) {
        return new Appointments(catalogId, Sets.difference(appointed, Set.of(name)), displaced, wanted);
    }

    /** Returns the note once the operator has given a displaced member up. */
    public Appointments dismissing(String name) {
        List<Peer> others =
                displaced.stream().filter(node -> !node.name().equals(name)).toList();
        return new Appointments(catalogId, appointed, others, wanted);
    }

    public Appointments leadingTo(Group members) {
        return new Appointments(catalogId, appointed, displaced, members);
    }
}
