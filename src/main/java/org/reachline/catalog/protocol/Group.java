package org.reachline.catalog.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.platform.transport.Peer;

/**
 * The members of the catalog, as one of them knows them.
 *
 * @param generation grows with each recovery, and a later generation supersedes all earlier ones. See {@link
 *     Generations}.
 */
public record Group(long generation, List<Peer> members) {
    public static final long FIRST_GENERATION = 1;

    public Group {
        members = members.stream().sorted(Comparator.comparing(Peer::name)).toList();
        checkArgument(!members.isEmpty(), "a catalog needs a member");
        checkArgument(
                members.stream().map(Peer::name).distinct().count() == members.size(),
                "two catalog members have one name");
    }

    public boolean isLaterThan(Group other) {
        return Generations.isLater(generation, other.generation);
    }

    public Optional<Peer> member(String name) {
        return members.stream().filter(member -> member.name().equals(name)).findFirst();
    }

    public boolean contains(Peer node) {
        return member(node.name()).isPresent();
    }

    /** Tells whether one of some nodes is a member, at the same address. */
    public boolean meets(Collection<Peer> nodes) {
        return nodes.stream()
                .anyMatch(node -> member(node.name())
                        .filter(member -> member.host().equals(node.host()) && member.port() == node.port())
                        .isPresent());
    }

    /** Returns the position of the snapshot with which its generation starts. */
    public Position start() {
        return new Position(Generations.firstTerm(generation), 1);
    }

    public Group with(Peer node) {
        return contains(node)
                ? this
                : new Group(
                        generation,
                        Stream.concat(members.stream(), Stream.of(node)).toList());
    }

    public Group without(String name) {
        return new Group(
                generation,
                members.stream().filter(member -> !member.name().equals(name)).toList());
    }

    public List<String> names() {
        return members.stream().map(Peer::name).toList();
    }
}
