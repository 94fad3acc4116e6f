package org.reachline.catalog.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.transport.Peer;

/**
 * The members of the catalog, as one of them knows them.
 *
 * @param generation grows with each recovery, and a later generation supersedes all earlier ones. It is also the term
 *     at which its log starts.
 */
public record Group(long generation, List<Peer> members) {
    public Group {
        members = members.stream().sorted(Comparator.comparing(Peer::name)).toList();
        checkArgument(!members.isEmpty(), "a catalog needs a member");
        checkArgument(
                members.stream().map(Peer::name).distinct().count() == members.size(),
                "two catalog members have one name");
    }

    public Optional<Peer> member(String name) {
        return members.stream().filter(member -> member.name().equals(name)).findFirst();
    }

    public boolean contains(Peer node) {
        return member(node.name()).isPresent();
    }

    /**
     * Tells whether another group is this one as it was while it had a single member. It cannot be a later state, since
     * a replacement leaves the size as it was and has one more member meanwhile.
     */
    public boolean hasOutgrown(Group other) {
        return generation == other.generation && other.members.size() == 1 && members.size() > 2;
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
