package org.reachline.model.language.pnml;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;

/** Gathers the nodes and arcs of all pages, in any order, and joins them into a model. Use once. */
final class NetBuilder {
    private final List<PlaceNode> places = new ArrayList<>();
    private final List<TransitionNode> transitions = new ArrayList<>();
    private final List<ArcNode> arcs = new ArrayList<>();
    private final Map<String, Node> nodes = new HashMap<>();
    private final Set<@Nullable String> arcIds = new HashSet<>();
    private final TokenCounts counts = new TokenCounts();
    private final LimitedTotal elements = new LimitedTotal(Limit.ELEMENTS);

    private sealed interface Node {}

    private record PlaceAt(int index) implements Node {}

    private record TransitionAt(int index) implements Node {}

    private record Alias(String id) implements Node {}

    void add(Element node) {
        elements.spend(1, node.location());
        switch (node.name()) {
            case "place" -> {
                declare(node, new PlaceAt(places.size()));
                places.add(PlaceNode.of(node, counts));
            }
            case "transition" -> {
                declare(node, new TransitionAt(transitions.size()));
                transitions.add(new TransitionNode(node));
                transitions.getLast().rank().requireEqual(transitions.getFirst().rank(), node);
            }
            case "referencePlace", "referenceTransition" -> {
                Labels.requireOnly(node);
                Extension.refuse(node, Setting.of(node, Set.of("id", "name", "ref")), Extension.values());
                declare(node, new Alias(node.required("ref")));
            }
            default -> {
                arcs.add(ArcNode.of(node, counts));
                arcIds.add(node.attributes().get("id"));
            }
        }
    }

    /** Whether a node or an arc has this id. */
    boolean has(String id) {
        return nodes.containsKey(id) || arcIds.contains(id);
    }

    Model build(Element net) {
        if (places.isEmpty() && transitions.isEmpty()) {
            throw net.error("the net has no places and no transitions");
        }
        arcs.forEach(this::join);
        Instance whole = new Instance("", "net", indexes(places), indexes(transitions), List.of(), net.location());
        Configuration main = new Configuration(
                "main",
                places.stream().map(PlaceNode::place).toList(),
                transitions.stream().map(transition -> transition.build(places)).toList(),
                List.of(),
                List.of(whole),
                net.location());
        return new Model(List.of(main), List.of(), Rules.DEFAULT, 0);
    }

    private void declare(Element element, Node node) {
        if (nodes.putIfAbsent(element.required("id"), node) != null) {
            throw element.error("the id of " + element + " is repeated");
        }
    }

    private void join(ArcNode arc) {
        Node source = resolve(arc.source(), arc);
        Node target = resolve(arc.target(), arc);
        if (source instanceof PlaceAt place && target instanceof TransitionAt transition) {
            transitions.get(transition.index()).addInput(arc, place.index());
        } else if (source instanceof TransitionAt transition && target instanceof PlaceAt place) {
            transitions.get(transition.index()).addOutput(arc, place.index());
        } else {
            throw new ModelException(
                    arc.location(),
                    "the arc from '%s' to '%s' does not join a place and a transition"
                            .formatted(arc.source(), arc.target()));
        }
    }

    private Node resolve(String start, ArcNode arc) {
        String id = start;
        for (int hops = 0; hops <= Limit.NESTING.maximum(); hops++) {
            switch (nodes.get(id)) {
                case null ->
                    throw new ModelException(
                            arc.location(),
                            "the arc from '%s' to '%s' names the unknown node '%s'%s"
                                    .formatted(
                                            arc.source(), arc.target(), id, Spelling.suggestion(id, nodes.keySet())));
                case Alias alias -> id = alias.id();
                case Node node -> {
                    return node;
                }
            }
        }
        throw new ModelException(
                arc.location(), "the references from '" + start + "' form a cycle, or too long a chain");
    }

    private static List<Integer> indexes(List<?> list) {
        return IntStream.range(0, list.size()).boxed().toList();
    }
}
