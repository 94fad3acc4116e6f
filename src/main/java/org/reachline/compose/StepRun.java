package org.reachline.compose;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.RelationImages;
import org.reachline.model.Move;

/**
 * A shortest run of steps between two sets of moments, with no time passing.
 *
 * @param start the moment that the steps begin in
 */
record StepRun(int[] start, List<Move> steps) {
    /**
     * Searches backward from the targets.
     *
     * @param moments all that steps lead to from the starts; it holds the targets
     */
    static StepRun between(SymbolicTask task, SymbolicConfiguration mode, int starts, int moments, int targets) {
        Forest forest = task.forest;
        Relation step = mode.dynamics().step();
        List<Forest.Root> rings = new ArrayList<>(List.of(forest.hold(targets)));
        try (Forest.Root from = forest.hold(starts);
                Forest.Root within = forest.hold(moments)) {
            while (forest.intersection(from.get(), rings.getLast().get()) == Forest.EMPTY) {
                int last = rings.getLast().get();
                rings.add(forest.hold(forest.union(last, task.images.sources(within.get(), step, last))));
                checkState(rings.getLast().get() != last, "a moment has no path from the start of its round");
                forest.tidy();
            }
            int[] start =
                    forest.first(forest.intersection(from.get(), rings.getLast().get()));
            List<Move> steps = new ArrayList<>();
            int[] state = start;
            for (Forest.Root ring : rings.reversed().subList(1, rings.size())) {
                int[] next =
                        forest.first(forest.intersection(task.images.image(forest.singleton(state), step), ring.get()));
                steps.add(new Move.Fire(0, RelationImages.labels(step, state, next)));
                state = next;
            }
            return new StepRun(start, steps);
        } finally {
            rings.forEach(Forest.Root::close);
        }
    }
}
