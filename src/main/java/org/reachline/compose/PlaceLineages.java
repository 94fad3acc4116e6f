package org.reachline.compose;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Model;
import org.reachline.model.Switch;

/** Gives one number to the places that a model's switches keep in each other. */
final class PlaceLineages {
    private final Map<List<Integer>, Integer> numbers = new HashMap<>();
    private final MutableGraph<List<Integer>> keeping =
            GraphBuilder.undirected().allowsSelfLoops(true).build();

    PlaceLineages(Model model) {
        for (Switch change : model.switches()) {
            change.kept()
                    .forEach(kept -> keeping.putEdge(
                            List.of(change.source(), kept.source()), List.of(change.target(), kept.target())));
        }
    }

    int of(int configuration, int index) {
        List<Integer> place = List.of(configuration, index);
        int fresh = numbers.size();
        if (!numbers.containsKey(place)) {
            keeping.addNode(place);
            Graphs.reachableNodes(keeping, place).forEach(kept -> numbers.put(kept, fresh));
        }
        return numbers.getOrDefault(place, fresh);
    }
}
