package org.reachline.check.plan;

import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.Switch;

/** The switches that lead from one configuration out of a task, by their indexes in its model. */
record Exits(Model model, List<Integer> indexes) {
    static Exits from(Model model, int configuration) {
        return new Exits(
                model,
                model.switchesBySource().get(configuration).stream()
                        .filter(index -> model.switches().get(index).target() == Switch.OUTSIDE)
                        .toList());
    }

    Stream<Integer> placesRead() {
        return indexes.stream()
                .flatMap(index -> model.switches().get(index).guard().places());
    }

    /** Returns the indexes of those that are open in a marking. */
    List<Integer> open(int[] tokens) {
        return indexes.isEmpty()
                ? indexes
                : indexes.stream()
                        .filter(index -> model.switches().get(index).guard().holds(tokens))
                        .toList();
    }

    boolean anyLeadsToMovement(List<Integer> open) {
        return !open.isEmpty()
                && open.stream().anyMatch(index -> model.switches().get(index).leadsToMovement());
    }
}
