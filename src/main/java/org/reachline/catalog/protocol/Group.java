package org.reachline.catalog.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.platform.transport.Peer;

/** The members of the catalog. No two have one name, and a node is a member only at that member's address. */
public record Group(List<Peer> members) {
    public Group {
        members = members.stream().sorted(Comparator.comparing(Peer::name)).toList();
        checkArgument(!members.isEmpty(), "a catalog needs a member");
        checkArgument(
                members.stream().map(Peer::name).distinct().count() == members.size(),
                "two catalog members have one name");
    }

    /** Leaves out the machine's label, which may differ between a connection file and the node itself. */
    public static Peer addressOf(Peer node) {
        return new Peer(node.name(), node.host(), node.port(), "");
    }

    public Optional<Peer> member(String name) {
        return members.stream().filter(member -> member.name().equals(name)).findFirst();
    }

    public boolean contains(Peer node) {
        return addresses().contains(addressOf(node));
    }

    /** Tells whether one of some nodes is a member. */
    public boolean meets(Collection<Peer> nodes) {
        return nodes.stream().anyMatch(this::contains);
    }

    public boolean isSameAs(Group other) {
        return addresses().equals(other.addresses());
    }

    public boolean hasMajority(Predicate<Peer> wanted) {
        return members.stream().filter(wanted).count() > members.size() / 2;
    }

    /** Changes nothing if the name is taken. */
    public Group with(Peer node) {
        return member(node.name()).isPresent()
                ? this
                : new Group(Stream.concat(members.stream(), Stream.of(node)).toList());
    }

    public Group without(String name) {
        return new Group(
                members.stream().filter(member -> !member.name().equals(name)).toList());
    }

    /** Returns the node that another group has or lacks. Throws unless there is just one. */
    public Peer onlyDifferenceTo(Group other) {
        Set<Peer> changed = Sets.symmetricDifference(Set.copyOf(members), Set.copyOf(other.members));
        checkArgument(changed.size() == 1, "the members are now %s", names());
        return changed.iterator().next();
    }

    public List<String> names() {
        return members.stream().map(Peer::name).toList();
    }

    List<Peer> addresses() {
        return members.stream().map(Group::addressOf).toList();
    }
}
