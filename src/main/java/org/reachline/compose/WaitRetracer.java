package org.reachline.compose;

import com.google.common.primitives.Ints;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;

/**
 * Goes back through {@link WaitLayers} from one moment to where its wait began, and adds the moments on the way to a set. It
 * keeps to a single moment at each unit of time, so the set stays small.
 */
record WaitRetracer(SymbolicTask task, EdgePreimages preimages, TaskSet starts, List<TaskSet> layers, TaskSet passed) {
    private record Moment(int configuration, List<Integer> vector) {}

    /** Begins at one of some moments of the last layer. */
    void retraceLast(ToIntFunction<SymbolicConfiguration> ends) {
        retrace(any(ends).orElseThrow(), layers.size() - 1);
    }

    /** Goes round a cycle first. Each moment of the layer at {@code index} is in a later one too. */
    void retraceCycle(int index) {
        Set<Moment> seen = new HashSet<>();
        Moment moment = any(layers.get(index)::in).orElseThrow();
        while (seen.add(moment)) {
            int later = index + 1;
            while (!task.forest.contains(layers.get(later).in(moment.configuration), Ints.toArray(moment.vector))) {
                later++;
            }
            for (; later > index; later--) {
                moment = unitBefore(moment, later);
            }
        }
        retrace(moment, index);
    }

    private void retrace(Moment last, int layer) {
        Moment moment = last;
        for (int index = layer; index >= 0; index--) {
            moment = unitBefore(moment, index);
        }
    }

    /** Returns a moment of the layer before that leads to one of this layer. For the first layer, it returns a start. */
    private Moment unitBefore(Moment moment, int layer) {
        Forest forest = task.forest;
        try (TaskSet leading = new TaskSet(
                task,
                mode -> mode.index() == moment.configuration
                        ? forest.singleton(Ints.toArray(moment.vector))
                        : Forest.EMPTY)) {
            while (true) {
                Optional<Moment> earlier = any(mode -> layer == 0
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

    private Optional<Moment> any(ToIntFunction<SymbolicConfiguration> moments) {
        for (SymbolicConfiguration mode : task.modes) {
            int set = moments.applyAsInt(mode);
            if (set != Forest.EMPTY) {
                return Optional.of(new Moment(mode.index(), Ints.asList(task.forest.first(set))));
            }
        }
        return Optional.empty();
    }
}
