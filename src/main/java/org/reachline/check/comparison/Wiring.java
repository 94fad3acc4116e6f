package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;
import static org.reachline.check.comparison.NetDigests.digest;
import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/** The part of {@link Influences} within one configuration: which top-level instances read which, and their digests. Immutable. */
final class Wiring {
    private final Configuration net;
    private final Map<String, HashCode> contents = new HashMap<>();

    /** Each edge leads from an instance to one whose conditions or events it reads. */
    private final MutableGraph<String> reads =
            GraphBuilder.directed().allowsSelfLoops(true).build();

    private final Map<String, Part> parts = new HashMap<>();

    /** By the instance that is read. */
    private final SetMultimap<String, Wire> wires = HashMultimap.create();

    /** A transition that reads an instance, with the instance that has it. */
    record Wire(String reader, HashCode rule) {}

    /** Instances that signals join, in either direction and through any others. Is equal only to itself. */
    static final class Part {
        final Set<String> instances;
        final HashCode digest;

        private Part(Set<String> instances, HashCode digest) {
            this.instances = instances;
            this.digest = digest;
        }
    }

    Wiring(Configuration net, NetDigests digests) {
        this.net = net;
        net.places().forEach(place -> add(place.name(), digest("tokens " + place.tokens())));
        for (Transition transition : net.transitions()) {
            HashCode rule = digests.ofRule(transition);
            add(transition.name(), rule);
            Stream.concat(
                            transition.testedPlaces().mapToObj(this::ownerOfPlace),
                            transition.triggers().stream()
                                    .flatMap(List::stream)
                                    .map(driver -> ownerOf(
                                            net.transitions().get(driver).name())))
                    .forEach(source -> {
                        reads.putEdge(ownerOf(transition.name()), source);
                        wires.put(source, new Wire(ownerOf(transition.name()), rule));
                    });
        }
        for (String instance : instances()) {
            if (!parts.containsKey(instance)) {
                Set<String> joined = ImmutableSet.copyOf(
                        Traverser.<String>forGraph(reads::adjacentNodes).breadthFirst(instance));
                Part part =
                        new Part(joined, inAnyOrder("instances", joined.stream().map(this::digestOf)));
                joined.forEach(member -> parts.put(member, part));
            }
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

    Set<String> instances() {
        return reads.nodes();
    }

    Set<String> readBy(String instance) {
        return reads.successors(instance);
    }

    Set<Wire> wiresFrom(String instance) {
        return wires.get(instance);
    }

    Set<String> readBy(Switch change) {
        return readBy(change.guard());
    }

    Set<String> readBy(Formula formula) {
        return formula.places().map(this::ownerOfPlace).collect(Collectors.toSet());
    }

    Set<String> keptBy(Switch change) {
        return change.kept().stream().map(kept -> ownerOfPlace(kept.source())).collect(Collectors.toSet());
    }

    Part partOf(String instance) {
        return requireNonNull(parts.get(instance));
    }

    /** Leaves out the paths of instances that the configuration lacks. */
    Set<String> ownersOf(Collection<String> paths) {
        return paths.stream().map(Wiring::ownerOf).filter(parts::containsKey).collect(Collectors.toSet());
    }

    Set<Part> partsAlong(Collection<String> paths) {
        return ownersOf(paths).stream().map(this::partOf).collect(Collectors.toSet());
    }

    HashCode digestOf(String instance) {
        return requireNonNull(contents.get(instance));
    }
}
