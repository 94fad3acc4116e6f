package org.reachline.proof.line;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.graph.ElementOrder;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.ordering.StrongParts;

/**
 * Groups the instances of a flat model into the stations that its author had in mind. A controller, its drives and their sensors wait for each
 * other in a loop. What only one group reads joins that, and so does what nobody reads and reads only that group. Any grouping is sound, as long as
 * each mode has all of a group or none, and each switch keeps all or none. Use once.
 */
final class ControlLoops {
    /** An interface of more places takes too long to find. */
    private static final int MOST_PLACES = 64;

    /** A loop that reads more instances than this dispatches among stations. */
    private static final int MOST_READ = 4;

    private final Map<String, Node> nodes = new HashMap<>();
    private final int mostPlaces;

    /** An edge leads to an instance whose conditions another reads, and in the second also to one that sends it events. */
    private final MutableGraph<Node> reads =
            GraphBuilder.directed().incidentEdgeOrder(ElementOrder.stable()).build();

    private final MutableGraph<Node> waits =
            GraphBuilder.directed().incidentEdgeOrder(ElementOrder.stable()).build();

    /** An instance, in all modes that have its name. */
    private static final class Node {
        final int places;

        /** The modes that have it, and after those the switches that keep it. */
        final BitSet life = new BitSet();

        /** Is shared by all members of the group. */
        Set<Node> group = Set.of(this);

        boolean isOnLoop;

        /** Whether it lies between stations, as a buffer, a belt or a dispatcher does. */
        boolean isApart;

        Node(int places) {
            this.places = places;
        }
    }

    /** @param instances for each mode, all its instances, none of which is composite */
    ControlLoops(Model model, List<List<Instance>> instances) {
        int largestMode = model.configurations().stream()
                .mapToInt(net -> net.places().size())
                .max()
                .orElse(0);
        mostPlaces = Math.min(MOST_PLACES, largestMode / 2);
        List<Node[]> owners = new ArrayList<>();
        for (Configuration net : model.configurations()) {
            owners.add(add(owners.size(), net, instances.get(owners.size())));
        }
        int column = owners.size();
        for (Switch change : model.switches()) {
            for (Switch.KeptPlace place : change.kept()) {
                owners.get(change.source())[place.source()].life.set(column);
            }
            column++;
        }
        // Stations that hand parts to each other form one large loop. Those of conditions alone lie within it.
        for (Set<Node> loop : loopsOf(waits, Sets.filter(waits.nodes(), node -> !node.isApart))) {
            (placesOf(loop) <= mostPlaces ? List.of(loop) : loopsOf(reads, loop)).forEach(this::joinLoop);
        }
        for (boolean growing = true; growing; ) {
            growing = false;
            for (Node node : reads.nodes()) {
                growing |= attach(node);
            }
        }
    }

    /** Returns the instance of each place. */
    private Node[] add(int mode, Configuration net, List<Instance> instances) {
        Node[] ofPlace = new Node[net.places().size()];
        Node[] ofTransition = new Node[net.transitions().size()];
        for (Instance instance : instances) {
            StationFinder.Contents own = StationFinder.Contents.of(instance);
            Node node = nodes.computeIfAbsent(
                    instance.path(), _ -> new Node(own.places().size()));
            reads.addNode(node);
            waits.addNode(node);
            node.life.set(mode);
            node.isApart |= counts(own, net);
            own.places().forEach(place -> ofPlace[place] = node);
            own.transitions().forEach(transition -> ofTransition[transition] = node);
        }
        for (int index = 0; index < ofTransition.length; index++) {
            Node node = ofTransition[index];
            Transition transition = net.transitions().get(index);
            transition.guard().stream().flatMapToInt(TokenCondition::places).forEach(place -> {
                link(reads, node, ofPlace[place]);
                link(waits, node, ofPlace[place]);
            });
            transition.triggers().stream()
                    .flatMap(List::stream)
                    .forEach(driver -> link(waits, node, ofTransition[driver]));
        }
        return ofPlace;
    }

    private static void link(MutableGraph<Node> graph, Node from, Node to) {
        if (!from.equals(to)) {
            graph.putEdge(from, to);
        }
    }

    /** Whether an instance is more than a few machines with one token each. */
    private static boolean counts(StationFinder.Contents own, Configuration net) {
        long tokens = own.places().stream()
                .mapToLong(place -> net.places().get(place).tokens())
                .sum();
        return tokens >= StationLine.MANY_TOKENS
                || own.transitions().stream()
                        .map(net.transitions()::get)
                        .anyMatch(transition -> transition.takes().size() != 1
                                || transition.puts().size() != 1);
    }

    private static List<Set<Node>> loopsOf(Graph<Node> graph, Set<Node> among) {
        return StrongParts.of(Graphs.inducedSubgraph(graph, among));
    }

    private static int placesOf(Set<Node> some) {
        return some.stream().mapToInt(node -> node.places).sum();
    }

    private void joinLoop(Set<Node> loop) {
        if (beyond(loop, reads::successors).size() > MOST_READ) {
            loop.forEach(node -> node.isApart = true);
        } else if (loop.size() > 1 && placesOf(loop) <= mostPlaces) {
            for (Node node : loop) {
                node.isOnLoop = true;
                join(loop.iterator().next(), node);
            }
        }
    }

    private boolean attach(Node node) {
        if (node.group.stream().anyMatch(member -> member.isOnLoop || member.isApart)) {
            return false;
        }
        Set<Node> readers = beyond(node.group, reads::predecessors);
        List<Node> partners = (readers.isEmpty() ? beyond(node.group, reads::successors) : readers)
                .stream().filter(other -> !other.isApart).toList();
        if (partners.isEmpty() || !partners.getFirst().group.containsAll(partners)) {
            return false;
        }
        Set<Node> host = partners.getFirst().group;
        // A robot is the only reader of many stations, and a panel is all that several of them read.
        boolean belongs = readers.isEmpty()
                ? node.group.size() == 1 || !Collections.disjoint(beyond(host, waits::successors), node.group)
                : host.stream().anyMatch(member -> member.isOnLoop)
                        || node.group.containsAll(beyond(host, reads::successors));
        return belongs && join(partners.getFirst(), node);
    }

    private static Set<Node> beyond(Set<Node> some, Function<Node, Set<Node>> neighbours) {
        return some.stream()
                .map(neighbours)
                .flatMap(Set::stream)
                .filter(other -> !some.contains(other))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private boolean join(Node one, Node other) {
        Set<Node> both = new LinkedHashSet<>(Sets.union(one.group, other.group));
        if (one.group.contains(other) || placesOf(both) > mostPlaces || !one.life.equals(other.life)) {
            return false;
        }
        both.forEach(node -> node.group = both);
        return true;
    }

    /** Returns something that is equal for the instances of one group. Two without a loop have nothing that an interface could hide. */
    Object groupOf(Instance instance) {
        Node node = requireNonNull(nodes.get(instance.path()));
        return node.group.size() > 2 || node.isOnLoop ? node.group : node;
    }
}
