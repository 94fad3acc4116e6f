package org.reachline.compose;

import java.util.BitSet;
import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.property.MoveFilter;
import org.reachline.semantics.warning.InstantCycles;

/**
 * Rules out, once for all properties, that a wait can fail while no time passes. That takes a cycle with a step and no wait,
 * or states in which the line can do nothing but switch.
 */
final class InstantLoops {
    private InstantLoops() {}

    static boolean areHarmless(SymbolicTask task, EdgePreimages preimages) {
        return InstantCycles.areRuledOut(task.model)
                || (!canOnlySwitch(task, preimages) && !hasStepCycle(task, preimages));
    }

    /** Whether switches lead from some moment to none that has a step, a wait or an exit, or is at rest. */
    private static boolean canOnlySwitch(SymbolicTask task, EdgePreimages preimages) {
        Forest forest = task.forest;
        try (TaskSet caught = new TaskSet(task, mode -> {
            int all = preimages.moments.in(mode);
            // Only an urgent switch keeps a moment without steps from waiting.
            int left = forest.difference(all, task.images.image(all, mode.patient()));
            return mode.saturation().blocked(forest.difference(left, task.leavable(mode, left)));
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

    private static MoveFilter repeatable(SymbolicTask task, BitSet configurations) {
        MoveFilter inner = MoveFilter.stepsAnd(
                task.model, index -> configurations.get(task.passages.get(index).source()));
        return new RepeatableMoves(task, inner.inNoTime(task.model)).moves;
    }

    /** After n rounds, it has the states that n steps in a row lead to, with only switches between them. */
    private static boolean hasStepCycle(SymbolicTask task, EdgePreimages preimages) {
        MoveFilter instant = MoveFilter.ALL;
        try (TaskSet left = new TaskSet(task, preimages.moments::in);
                Bookmark bookmark = task.bookmarks.open(() -> "steps in a row")) {
            bookmark.earlier().ifPresent(place -> place.copyTo(0, left, task));
            BitSet before = new BitSet();
            for (boolean shrank = true; shrank && !left.isEmpty(); bookmark.markIfDue(List.of(left))) {
                BitSet entered = new BitSet();
                task.modes.forEach(mode -> entered.set(mode.index(), left.in(mode) != Forest.EMPTY));
                instant = entered.equals(before) ? instant : repeatable(task, entered);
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
