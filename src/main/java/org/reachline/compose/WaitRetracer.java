package org.reachline.compose;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;

/**
 * Goes back through {@link WaitLayers} from one moment to where its wait began, and adds the moments on the way to a set. It
 * keeps to a single moment at each unit of time, so the set stays small.
 */
record WaitRetracer(SymbolicTask task, EdgePreimages preimages, TaskSet starts, Layers layers, TaskSet passed) {
    /** Goes back round a cycle, and returns one of its moments in the layer at {@code index}. Each of that layer's is in a later one too. */
    Visit retraceCycle(int index) {
        Set<Visit> seen = new HashSet<>();
        Visit moment = any(layers.get(index)::in).orElseThrow();
        while (seen.add(moment)) {
            for (int later = layers.firstWith(moment, index + 1); later > index; later--) {
                moment = unitBefore(moment, later);
            }
        }
        return moment;
    }

    void retrace(Visit last, int layer) {
        Visit moment = last;
        for (int index = layer; index >= 0; index--) {
            moment = unitBefore(moment, index);
        }
    }

    /** Returns a moment of the layer before that leads to one of this layer. For the first layer, it returns a start. */
    private Visit unitBefore(Visit moment, int layer) {
        Forest forest = task.forest;
        try (TaskSet leading = TaskSet.of(task, moment)) {
            while (true) {
                Optional<Visit> earlier = any(mode -> layer == 0
                        ? forest.intersection(leading.in(mode), starts.in(mode))
                        : preimages.unitBefore(mode, layers.get(layer - 1).in(mode), leading.in(mode)));
                if (earlier.isPresent()) {
                    task.modes.forEach(mode -> passed.add(mode, leading.in(mode)));
                    return earlier.orElseThrow();
                }
                task.modes.forEach(mode -> leading.add(
                        mode, preimages.actingInto(mode, layers.get(layer).in(mode), leading)));
                forest.tidy();
            }
        }
    }

    private Optional<Visit> any(ToIntFunction<SymbolicConfiguration> moments) {
        for (SymbolicConfiguration mode : task.modes) {
            int set = moments.applyAsInt(mode);
            if (set != Forest.EMPTY) {
                return Optional.of(Visit.at(mode, task.forest.first(set)));
            }
        }
        return Optional.empty();
    }
}
