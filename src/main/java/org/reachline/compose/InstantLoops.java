package org.reachline.compose;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Configuration;
import org.reachline.property.MoveFilter;

/**
 * Rules out, once for all properties, that a wait can fail while no time passes. That takes a cycle with a step and no wait,
 * or states in which the line can do nothing but switch.
 */
final class InstantLoops {
    private InstantLoops() {}

    static boolean areHarmless(SymbolicTask task, EdgePreimages preimages, TaskSet resting) {
        return !canOnlySwitch(task, preimages, resting) && !hasStepCycle(task, preimages);
    }

    private static boolean canOnlySwitch(SymbolicTask task, EdgePreimages preimages, TaskSet resting) {
        Forest forest = task.forest;
        try (TaskSet caught = new TaskSet(task, mode -> {
            int all = preimages.moments.in(mode);
            int left = forest.difference(all, forest.union(resting.in(mode), preimages.unitBefore(mode, all, all)));
            for (SymbolicSwitch passage : task.leaving(mode)) {
                if (passage.carry().isEmpty()) {
                    left = forest.difference(left, task.images.image(left, passage.guard()));
                }
            }
            return mode.saturation().blocked(left);
        })) {
            for (boolean shrank = true; shrank && !caught.isEmpty(); forest.tidy()) {
                try (TaskSet free =
                        new TaskSet(task, mode -> forest.difference(preimages.moments.in(mode), caught.in(mode)))) {
                    shrank = false;
                    for (SymbolicConfiguration mode : task.modes) {
                        int leaving = preimages.switchingInto(mode, caught.in(mode), free);
                        shrank |= leaving != Forest.EMPTY;
                        caught.root(mode).set(forest.difference(caught.in(mode), leaving));
                    }
                }
            }
            return !caught.isEmpty();
        }
    }

    /** After n rounds, it has the states that n steps in a row lead to, with only switches between them. */
    private static boolean hasStepCycle(SymbolicTask task, EdgePreimages preimages) {
        List<List<Integer>> delayed =
                task.model.configurations().stream().map(InstantLoops::delayed).toList();
        try (FilteredActions actions = new FilteredActions(
                        task, new MoveFilter(List.of(), delayed, true, Set.of(), MoveFilter.Delay.ANY));
                TaskSet left = new TaskSet(task, preimages.moments::in)) {
            for (boolean shrank = true; shrank && !left.isEmpty(); ) {
                try (TaskSet next = new TaskSet(task, mode -> task.images.image(left.in(mode), actions.step(mode)))) {
                    task.spread(next, MoveFilter.ALL, (_, entered) -> entered);
                    shrank = task.modes.stream().anyMatch(mode -> next.in(mode) != left.in(mode));
                    task.modes.forEach(mode -> left.root(mode).set(next.in(mode)));
                }
            }
            return !left.isEmpty();
        }
    }

    /** Returns the transitions that reset a clock which is above 0. Only a wait can raise one, so they are in no such cycle. */
    private static List<Integer> delayed(Configuration net) {
        return IntStream.range(0, net.transitions().size())
                .filter(index -> net.transitions().get(index).takes().stream().anyMatch(take -> take.earliest() > 0))
                .boxed()
                .toList();
    }
}
