package org.reachline.compose;

import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;

/**
 * Follows a task's edges backward. An edge is a wait and then an <em>action</em>, a step or a switch; only the targets
 * of actions are states. Every method that returns a {@link TaskSet} makes a new one, and may tidy the forest.
 */
final class Preimages {
    final TaskSet moments;
    final TaskSet states;

    private final SymbolicTask task;
    private final Forest forest;

    Preimages(SymbolicTask task, Reachability reachability) {
        this.task = task;
        forest = task.forest;
        moments = new TaskSet(task, reachability::moments);
        states = new TaskSet(task, reachability::states);
    }

    /** Returns the states that wait into some moments, or are among them. */
    TaskSet statesWaitingInto(ToIntFunction<Mode> ends) {
        try (TaskSet waiting = waitingInto(ends)) {
            return new TaskSet(task, mode -> forest.intersection(states.in(mode), waiting.in(mode)));
        }
    }

    /** Returns some moments, and all that wait into them. */
    TaskSet waitingInto(ToIntFunction<Mode> ends) {
        return closeUnderWaits(ends, (mode, later) -> unitBefore(mode, moments.in(mode), later));
    }

    /** Returns some moments, and all that they wait into. */
    TaskSet waitingFrom(TaskSet starts) {
        return closeUnderWaits(
                starts::in,
                (mode, earlier) -> task.images.image(earlier, mode.dynamics().tick()));
    }

    /** Returns those of some moments that are one unit of time before others. A configuration without clocks has none. */
    int unitBefore(Mode mode, int among, int later) {
        return mode.dynamics().timed()
                ? task.images.sources(among, mode.dynamics().tick(), later)
                : Forest.EMPTY;
    }

    /** Returns those of some moments that have an action into the targets. */
    int actingInto(Mode mode, int among, TaskSet targets) {
        return forest.union(steppingInto(mode, among, targets), switchingInto(mode, among, targets));
    }

    int steppingInto(Mode mode, int among, TaskSet targets) {
        return task.images.sources(among, mode.dynamics().step(), targets.in(mode));
    }

    int switchingInto(Mode mode, int among, TaskSet targets) {
        int sources = Forest.EMPTY;
        for (Passage passage : task.leaving(mode)) {
            sources = forest.union(sources, task.uncross(passage, among, targets.in(passage.target())));
        }
        return sources;
    }

    TaskSet predecessors(TaskSet targets) {
        return statesWaitingInto(mode -> actingInto(mode, moments.in(mode), targets));
    }

    TaskSet somePath(TaskSet through, TaskSet goal) {
        TaskSet found = new TaskSet(task, goal::in);
        for (boolean grew = true; grew; ) {
            task.modes.forEach(mode -> saturate(mode, through.in(mode), found));
            try (TaskSet before = predecessors(found)) {
                grew = addAll(found, mode -> forest.intersection(through.in(mode), before.in(mode)));
            }
        }
        return found;
    }

    /** It is quicker where any state may be passed, since waits and steps can then take turns on moments. */
    TaskSet somePath(TaskSet goal) {
        try (TaskSet leading = new TaskSet(task, mode -> actingInto(mode, moments.in(mode), goal))) {
            for (boolean grew = true; grew; ) {
                grew = addAll(leading, mode -> {
                    int closed = mode.backward().close(moments.in(mode), leading.in(mode));
                    return forest.union(
                            forest.union(closed, unitBefore(mode, moments.in(mode), closed)),
                            switchingInto(mode, moments.in(mode), leading));
                });
            }
            return new TaskSet(
                    task, mode -> forest.union(goal.in(mode), forest.intersection(states.in(mode), leading.in(mode))));
        }
    }

    TaskSet everyPath(TaskSet through, TaskSet goal) {
        TaskSet found = new TaskSet(task, goal::in);
        try (TaskSet candidates = waitingFrom(through)) {
            for (boolean grew = true; grew; ) {
                try (TaskSet outside = new TaskSet(task, mode -> forest.difference(states.in(mode), found.in(mode)));
                        TaskSet escaping = waitingInto(mode -> actingInto(mode, candidates.in(mode), outside))) {
                    grew = addAll(found, mode -> forest.difference(through.in(mode), escaping.in(mode)));
                }
            }
        }
        return found;
    }

    /** Adds to some moments those among others from which actions lead to them with no wait, all into {@code through}. */
    void closeUnderActions(TaskSet leading, TaskSet among, TaskSet through) {
        for (boolean grew = true; grew; ) {
            try (TaskSet targets = new TaskSet(task, mode -> forest.intersection(through.in(mode), leading.in(mode)))) {
                task.modes.forEach(
                        mode -> saturate(mode, forest.intersection(through.in(mode), among.in(mode)), targets));
                grew = addAll(leading, mode -> actingInto(mode, among.in(mode), targets));
            }
        }
    }

    /** Adds states that step into a set with no wait. Steps may leave {@code through}, so it can miss some. */
    private void saturate(Mode mode, int through, TaskSet set) {
        set.add(mode, mode.backward().close(forest.union(through, set.in(mode)), set.in(mode)));
    }

    /** Returns whether the set grew. */
    private boolean addAll(TaskSet set, ToIntFunction<Mode> more) {
        boolean grew = false;
        for (Mode mode : task.modes) {
            grew |= set.add(mode, more.applyAsInt(mode));
            forest.tidy();
        }
        return grew;
    }

    private TaskSet closeUnderWaits(ToIntFunction<Mode> starts, ToIntBiFunction<Mode, Integer> neighbours) {
        TaskSet found = new TaskSet(task, starts);
        for (Mode mode : task.modes) {
            found.root(mode).set(task.closure(found.in(mode), latest -> neighbours.applyAsInt(mode, latest)));
        }
        return found;
    }
}
