package org.reachline.compose;

import java.util.BitSet;
import org.reachline.compose.diagram.Forest;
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

    /** Whether the actions that are followed lead from some moment to none that has a step, a wait or an exit, or is at rest. */
    static boolean canOnlySwitch(SymbolicTask task, EdgePreimages preimages, TaskSet resting) {
        Forest forest = task.forest;
        try (TaskSet caught = new TaskSet(task, mode -> {
            int all = preimages.moments.in(mode);
            // Unless a step is held back that falls due, only an urgent switch keeps a moment without steps from
            // waiting.
            int left = forest.difference(
                    all,
                    preimages.takesAllDueSteps(mode)
                            ? task.images.image(all, mode.patient())
                            : forest.union(resting.in(mode), preimages.unitBefore(mode, all, all)));
            return preimages.withoutSteps(mode, forest.difference(left, task.leavable(mode, left)));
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
        MoveFilter instant = MoveFilter.ALL.inNoTime(task.model);
        SpentTransitions spent = new SpentTransitions(task);
        try (TaskSet left = new TaskSet(task, preimages.moments::in)) {
            BitSet before = new BitSet();
            for (boolean shrank = true; shrank && !left.isEmpty(); ) {
                BitSet entered = new BitSet();
                task.modes.forEach(mode -> entered.set(mode.index(), left.in(mode) != Forest.EMPTY));
                instant = entered.equals(before) ? instant : MoveFilter.ALL.avoiding(spent.among(instant, entered));
                before = entered;
                try (FilteredActions actions = new FilteredActions(task, instant);
                        TaskSet next =
                                new TaskSet(task, mode -> task.images.image(left.in(mode), actions.step(mode)))) {
                    task.spread(next, MoveFilter.ALL, (_, arriving) -> arriving);
                    shrank = task.modes.stream().anyMatch(mode -> next.in(mode) != left.in(mode));
                    task.modes.forEach(mode -> left.root(mode).set(next.in(mode)));
                }
            }
            return !left.isEmpty();
        }
    }
}
