package org.reachline.model.canonical;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Model;
import org.reachline.model.Switch;

/**
 * The part of a task's graph that says what its switches keep. Mostly each kept place of each switch is a vertex. Where many modes
 * all switch to each other, that would be far more than the rest of the graph. The places that are kept as one another then form
 * a <i>family</i>, and switches that keep the same families share a vertex.
 */
final class KeptPlaceGraph {
    private static final int MOST_PAIRS_PER_PLACE = 16;

    private final LabelledGraph graph;
    private final List<NetGraph> nets;
    private final PlaceFamilies families;
    private final boolean byFamilies;
    private final Map<Integer, Integer> familyVertices = new HashMap<>();
    private final Map<IntArrayList, Integer> sharedVertices = new HashMap<>();

    /** Those of the switch at hand. */
    private final IntArrayList keptFamilies = new IntArrayList();

    KeptPlaceGraph(LabelledGraph graph, List<NetGraph> nets, Model model) {
        this.graph = graph;
        this.nets = nets;
        families = new PlaceFamilies(model);
        byFamilies = model.switches().stream()
                        .mapToLong(change -> change.kept().size())
                        .sum()
                > (long) MOST_PAIRS_PER_PLACE * families.limit();
        for (int net = 0; byFamilies && net < nets.size(); net++) {
            for (int place = 0; place < model.configurations().get(net).places().size(); place++) {
                graph.addEdge(vertexOf(families.of(net, place)), nets.get(net).place(place), Role.PART.hash());
            }
        }
    }

    /** Takes a switch that stays inside the task, and its vertex. */
    void add(Switch change, int vertex) {
        if (byFamilies) {
            keptFamilies.clear();
            change.kept()
                    .forEach(place -> keptFamilies.add(
                            2 * families.of(change.source(), place.source()) + (place.keepsClock() ? 1 : 0)));
            keptFamilies.unstableSort(null);
            Integer shared = sharedVertices.get(keptFamilies);
            graph.addEdge(vertex, shared == null ? addShared(keptFamilies.clone()) : shared, Role.PART.hash());
            return;
        }
        for (Switch.KeptPlace kept : change.kept()) {
            int pair = graph.addVertex(Role.KEPT_PLACE.hash(kept.keepsClock() ? 1 : 0));
            graph.addEdge(vertex, pair, Role.PART.hash());
            graph.addEdge(pair, nets.get(change.source()).place(kept.source()), Role.SOURCE.hash());
            graph.addEdge(pair, nets.get(change.target()).place(kept.target()), Role.TARGET.hash());
        }
    }

    private int addShared(IntArrayList kept) {
        int shared = graph.addVertex(Role.KEPT_FAMILIES.hash());
        kept.intStream()
                .forEach(family -> graph.addEdge(shared, vertexOf(family / 2), Role.KEPT_PLACE.hash(family % 2)));
        sharedVertices.put(kept, shared);
        return shared;
    }

    private int vertexOf(int family) {
        return familyVertices.computeIfAbsent(family, _ -> graph.addVertex(Role.FAMILY.hash()));
    }
}
