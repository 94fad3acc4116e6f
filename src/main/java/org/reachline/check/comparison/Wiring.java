package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.digest;
import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/** Which top-level instances of one configuration read which, with digests that show any edit of them. Immutable. */
final class Wiring {
    private final Configuration net;
    private final NetDigests digests;
    private final Map<String, HashCode> contents = new HashMap<>();

    /** Each edge leads from an instance to one whose conditions or events it reads. */
    private final MutableGraph<String> reads =
            GraphBuilder.directed().allowsSelfLoops(true).build();

    Wiring(Configuration net, NetDigests digests) {
        this.net = net;
        this.digests = digests;
        net.places().forEach(place -> add(place.name(), digest("tokens " + place.tokens())));
        for (Transition transition : net.transitions()) {
            add(transition.name(), digests.ofRule(transition));
            Stream.concat(
                            transition.testedPlaces().mapToObj(this::ownerOfPlace),
                            transition.triggers().stream()
                                    .flatMap(List::stream)
                                    .map(driver -> ownerOf(
                                            net.transitions().get(driver).name())))
                    .forEach(source -> reads.putEdge(ownerOf(transition.name()), source));
        }
    }

    private void add(String path, HashCode content) {
        reads.addNode(ownerOf(path));
        contents.merge(
                ownerOf(path), digest(path, content), (one, other) -> Hashing.combineUnordered(List.of(one, other)));
    }

    /** Returns the top-level instance in which a path begins. */
    static String ownerOf(String path) {
        return path.substring(0, Math.max(0, path.indexOf('.')));
    }

    private String ownerOfPlace(int place) {
        return ownerOf(net.places().get(place).name());
    }

    Stream<String> readBy(Switch change) {
        return change.guard().places().map(this::ownerOfPlace).distinct();
    }

    Stream<String> keptBy(Switch change) {
        return change.kept().stream().map(kept -> ownerOfPlace(kept.source())).distinct();
    }

    /** Returns some instances with all that signals join to them, in either direction and through any others. */
    Set<String> joinedTo(Stream<String> instances) {
        return ImmutableSet.copyOf(Traverser.<String>forGraph(reads::adjacentNodes)
                .breadthFirst(instances.filter(contents::containsKey).toList()));
    }

    HashCode digestOf(Set<String> instances) {
        return inAnyOrder("instances", instances.stream().map(contents::get));
    }

    HashCode digestOfAll() {
        return digestOf(contents.keySet());
    }

    /**
     * Returns all that decides when a switch opens: the parts of its guard, and the instances that it reads, also through others.
     * A switch that has all of another's opens only when that one does.
     */
    Set<HashCode> opening(Switch change) {
        Iterable<String> causes =
                Traverser.forGraph(reads).breadthFirst(readBy(change).toList());
        return Stream.concat(
                        digests.conjuncts(change.guard()).stream(),
                        Streams.stream(causes).map(contents::get))
                .collect(Collectors.toSet());
    }
}
