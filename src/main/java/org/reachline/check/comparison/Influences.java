package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.digest;
import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Switch;
import org.reachline.platform.memory.JobBudget;

/**
 * What can influence what in a whole model, across its configurations. A rule that needs to know whether an edit can affect
 * something asks for its {@link #cone}. Every kind of edge is in {@link #directCauses}, and all that can be edited is in {@link
 * #content}. Not thread-safe.
 */
final class Influences {
    private final CheckedModel side;
    private final IntFunction<Configuration> nets;
    private final Map<Integer, Wiring> wirings = new HashMap<>();
    private final IdentityHashMap<Switch, Change> changes = new IdentityHashMap<>();
    private final IdentityHashMap<Switch, Set<String>> kept = new IdentityHashMap<>();
    private final Map<Node, List<Node>> causes = new HashMap<>();
    private final Map<Node, HashCode> contents = new HashMap<>();
    private final Map<Node, HashCode> placed = new HashMap<>();
    private final Map<Node, HashCode> histories = new HashMap<>();

    sealed interface Node {
        int configuration();
    }

    /** A top-level instance in one configuration. No arc leaves it. */
    record Site(int configuration, String instance) implements Node {}

    /** The time that can pass in a configuration. */
    record Time(int configuration) implements Node {}

    /** The states in which a configuration is entered. */
    private record Entry(int configuration) implements Node {}

    /** A switch, with its source. */
    private record Change(int configuration, int index) implements Node {}

    /** @param nets gives each configuration, perhaps without details that are not to count */
    Influences(CheckedModel side, IntFunction<Configuration> nets) {
        this.side = side;
        this.nets = nets;
        side.model().switches().forEach(change -> changes.put(change, new Change(change.source(), changes.size())));
    }

    Wiring wiring(int configuration) {
        return wirings.computeIfAbsent(configuration, index -> new Wiring(nets.apply(index), side.digests(index)));
    }

    Set<String> keptBy(Switch change) {
        return kept.computeIfAbsent(change, wiring(change.source())::keptBy);
    }

    Stream<Node> nodes(Stream<Switch> switches) {
        return switches.map(changes::get);
    }

    static Stream<Node> sites(int configuration, Set<String> instances) {
        return instances.stream().map(instance -> new Site(configuration, instance));
    }

    /** Returns some nodes with all that can influence them, also through others. */
    Set<Node> cone(Stream<Node> effects) {
        return ImmutableSet.copyOf(Traverser.<Node>forGraph(node -> {
                    List<Node> direct =
                            causes.computeIfAbsent(node, _ -> directCauses(node).toList());
                    JobBudget.spend(1 + direct.size());
                    return direct;
                })
                .breadthFirst(effects.toList()));
    }

    private Stream<Node> directCauses(Node node) {
        int here = node.configuration();
        return switch (node) {
            case Site site -> Stream.concat(sites(here, wiring(here).readBy(site.instance)), arrivals(site));
            case Time _ -> nodes(side.urgentFrom(here));
            case Entry _ -> nodes(side.switchesTo(here));
            case Change change ->
                Stream.concat(sites(here, wiring(here).readBy(switchOf(change))), Stream.of(new Time(here)));
        };
    }

    /** An instance that no switch keeps always starts as declared. For any other, the switches that restart it count too. */
    private Stream<Node> arrivals(Site site) {
        return side.switchesTo(site.configuration)
                .filter(change -> keptBy(change).contains(site.instance))
                .flatMap(change -> Stream.of(new Site(change.source(), site.instance), new Entry(site.configuration)));
    }

    private HashCode content(Node node) {
        return switch (node) {
            case Site site -> wiring(site.configuration).digestOf(site.instance);
            case Time _ -> digest("time");
            case Entry _ -> digest("entry");
            case Change one -> {
                Switch change = switchOf(one);
                yield digest(
                        change.urgent() + " " + nameOf(change.target()),
                        side.digests(change.source()).of(change.guard()),
                        inAnyOrder(
                                "keeps",
                                change.kept().stream()
                                        .map(place -> digest(place.keepsClock() + " "
                                                + side.nets()
                                                        .get(change.source())
                                                        .places()
                                                        .get(place.source())
                                                        .name()))));
            }
        };
    }

    /** Shows any edit within a cone. One that lies in a single configuration is equal to its copy in another. */
    HashCode digestOf(Set<Node> cone) {
        boolean named = cone.stream().map(Node::configuration).distinct().count() > 1;
        return inAnyOrder("cone", cone.stream().map(named ? this::placedContent : this::knownContent));
    }

    private HashCode placedContent(Node node) {
        return placed.computeIfAbsent(node, _ -> digest(nameOf(node.configuration()), knownContent(node)));
    }

    private HashCode knownContent(Node node) {
        return contents.computeIfAbsent(node, this::content);
    }

    /**
     * Returns all that decides when a switch opens: the parts of its guard, and the cone of each instance that it reads. A switch
     * that has all of another's opens only when that one does.
     */
    Set<HashCode> opening(Switch change) {
        return Stream.concat(
                        side.digests(change.source()).conjuncts(change.guard()).stream(),
                        histories(change.source(), wiring(change.source()).readBy(change)))
                .collect(Collectors.toSet());
    }

    /** Returns the digest of each instance's cone. */
    Stream<HashCode> histories(int configuration, Set<String> instances) {
        return sites(configuration, instances)
                .map(site -> histories.computeIfAbsent(site, _ -> digestOf(cone(Stream.of(site)))));
    }

    private Switch switchOf(Change change) {
        return side.model().switches().get(change.index);
    }

    private String nameOf(int configuration) {
        return side.nets().get(configuration).name();
    }
}
