package org.reachline.compose;

import java.util.List;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.BackwardTimeSaturation;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.LabelledPaths;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.diagram.TimeSaturation;
import org.reachline.property.MoveFilter;

/**
 * Follows a task's edges backward. An edge is a wait and then an <em>action</em>, a step or a switch; only the targets
 * of actions are states. Every method that returns a {@link TaskSet} makes a new one, and may tidy the forest.
 */
final class EdgePreimages implements AutoCloseable {
    final TaskSet moments;
    final TaskSet states;

    private final SymbolicTask task;
    private final Forest forest;
    private final FilteredActions actions;

    EdgePreimages(SymbolicTask task, Reachability reachability) {
        this.task = task;
        forest = task.forest;
        moments = new TaskSet(task, reachability::moments);
        states = new TaskSet(task, reachability::states);
        actions = new FilteredActions(task, MoveFilter.ALL);
    }

    private EdgePreimages(EdgePreimages all, MoveFilter filter) {
        task = all.task;
        forest = all.forest;
        moments = all.moments;
        states = all.states;
        actions = new FilteredActions(task, filter);
    }

    /** Returns one that follows only the actions of a filter, until it is closed. */
    EdgePreimages taking(MoveFilter filter) {
        return new EdgePreimages(this, filter);
    }

    MoveFilter moves() {
        return actions.filter;
    }

    @Override
    public void close() {
        actions.close();
    }

    /** Returns those of some moments that have a step with one of some transitions, whatever the filter. */
    int firing(SymbolicConfiguration mode, int among, List<Integer> transitions) {
        if (transitions.isEmpty()) {
            return Forest.EMPTY;
        }
        try (Relations scratch = new Relations(forest)) {
            Relation steps = LabelledPaths.of(mode.dynamics().step(), transitions, scratch);
            return task.images.image(among, scratch.test(steps, (_, value) -> value));
        }
    }

    /** Returns the states that wait into some moments, or are among them. */
    TaskSet statesWaitingInto(ToIntFunction<SymbolicConfiguration> ends) {
        try (TaskSet waiting = waitingInto(ends)) {
            return new TaskSet(task, mode -> forest.intersection(states.in(mode), waiting.in(mode)));
        }
    }

    /** Returns some moments, and all that wait into them. */
    TaskSet waitingInto(ToIntFunction<SymbolicConfiguration> ends) {
        return closeUnderWaits("waiting into", ends, (mode, later) -> unitBefore(mode, moments.in(mode), later));
    }

    /** Returns some moments, and all that they wait into. */
    TaskSet waitingFrom(TaskSet starts) {
        return closeUnderWaits(
                "waiting from",
                starts::in,
                (mode, earlier) -> task.images.image(earlier, mode.dynamics().tick()));
    }

    /** Returns those of some moments that are one unit of time before others. A configuration without clocks has none. */
    int unitBefore(SymbolicConfiguration mode, int among, int later) {
        return mode.dynamics().timed()
                ? task.images.sources(among, mode.dynamics().tick(), later)
                : Forest.EMPTY;
    }

    /** Returns those of some moments that have an action into the targets. */
    int actingInto(SymbolicConfiguration mode, int among, TaskSet targets) {
        return forest.union(steppingInto(mode, among, targets), switchingInto(mode, among, targets));
    }

    /** Returns those of some moments that have an action into the targets, or a step that the filter avoids. */
    int ending(SymbolicConfiguration mode, int among, TaskSet targets) {
        return forest.union(
                actingInto(mode, among, targets), firing(mode, among, actions.filter.avoidedIn(mode.index())));
    }

    int steppingInto(SymbolicConfiguration mode, int among, TaskSet targets) {
        return task.images.sources(among, actions.step(mode), targets.in(mode));
    }

    int switchingInto(SymbolicConfiguration mode, int among, TaskSet targets) {
        int sources = Forest.EMPTY;
        for (SymbolicSwitch passage : task.leaving(mode, actions.filter)) {
            sources = forest.union(sources, task.uncross(passage, among, targets.in(passage.target())));
        }
        return sources;
    }

    /** Returns the states that a wait and then a step lead to. */
    TaskSet stepTargets(TaskSet sources) {
        try (TaskSet waited = waitingFrom(sources)) {
            return new TaskSet(task, mode -> task.images.image(waited.in(mode), actions.step(mode)));
        }
    }

    TaskSet predecessors(TaskSet targets) {
        return statesWaitingInto(mode -> {
            int all = moments.in(mode);
            return switch (actions.filter.delay()) {
                case ANY -> actingInto(mode, all, targets);
                case BEFORE_SWITCHES ->
                    forest.union(
                            steppingInto(mode, all, targets), unitBefore(mode, all, switchingInto(mode, all, targets)));
                case BEFORE_ALL -> unitBefore(mode, all, actingInto(mode, all, targets));
            };
        });
    }

    /**
     * Works on the moments that wait into an action towards the goal. Saturation does nearly all of it, but cannot tell a
     * moment from an equal state. So it keeps off the states outside {@code through}, and single moves add what it misses.
     */
    TaskSet somePath(TaskSet through, TaskSet goal) {
        try (TaskSet candidates = through == states ? new TaskSet(task, moments::in) : waitingFrom(through);
                TaskSet safe = new TaskSet(
                        task,
                        mode -> forest.difference(
                                candidates.in(mode), forest.difference(states.in(mode), through.in(mode))))) {
            return task.bookmarks.find(
                    Bookmark.name("some path", moves()),
                    List.of(through, goal),
                    bookmark -> somePath(through, goal, candidates, safe, _ -> Forest.EMPTY, bookmark));
        }
    }

    /** Returns some targets, and the moments of a set that lead to them within it. The last move may be a wait. */
    TaskSet momentsLeadingInto(TaskSet among, TaskSet targets) {
        return task.bookmarks.find(
                Bookmark.name("moments leading into", moves()),
                List.of(among, targets),
                bookmark -> somePath(
                        among,
                        targets,
                        among,
                        among,
                        mode -> unitBefore(mode, among.in(mode), targets.in(mode)),
                        bookmark));
    }

    private TaskSet somePath(
            TaskSet through,
            TaskSet goal,
            TaskSet candidates,
            TaskSet safe,
            ToIntFunction<SymbolicConfiguration> known,
            Bookmark bookmark) {
        TaskSet found = new TaskSet(task, goal::in);
        try (TaskSet leading = new TaskSet(task, _ -> Forest.EMPTY);
                TaskSet earlier = new TaskSet(task, _ -> Forest.EMPTY)) {
            bookmark.earlier()
                    .ifPresent(place -> task.modes.forEach(
                            mode -> earlier.add(mode, forest.union(place.in(0, mode), place.in(1, mode)))));
            task.turns.backwardsFrom(index -> goal.in(index) != Forest.EMPTY).run((mode, _) -> {
                boolean grew = false;
                int left = forest.difference(candidates.in(mode), leading.in(mode));
                int more = forest.union(known.applyAsInt(mode), actingInto(mode, left, found));
                more = forest.union(more, earlier.in(mode));
                earlier.root(mode).set(Forest.EMPTY);
                while (leading.add(mode, more)) {
                    leading.add(
                            mode,
                            new BackwardTimeSaturation(
                                            forest, actions.saturation(mode), marking(bookmark, mode, leading, earlier))
                                    .close(
                                            safe.in(mode),
                                            forest.intersection(safe.in(mode), leading.in(mode)),
                                            mode.dynamics().tick()));
                    grew |= found.add(mode, forest.intersection(through.in(mode), leading.in(mode)));
                    bookmark.markIfDue(List.of(leading, earlier));
                    forest.tidy();
                    left = forest.difference(candidates.in(mode), leading.in(mode));
                    more = forest.union(steppingInto(mode, left, found), unitBefore(mode, left, leading.in(mode)));
                }
                return grew;
            });
        }
        return found;
    }

    /** To make such a set takes work, so that is done only for a save. */
    private TimeSaturation.Milestones marking(
            Bookmark bookmark, SymbolicConfiguration mode, TaskSet leading, TaskSet earlier) {
        return new TimeSaturation.Milestones() {
            @Override
            public boolean isDue() {
                return bookmark.isDue() && task.bookmarks.areWanted();
            }

            @Override
            public void add(int set) {
                int more = forest.union(leading.in(mode), set);
                bookmark.mark(
                        List.of(any -> any.index() == mode.index() ? more : leading.in(any), earlier::in), List.of());
            }
        };
    }

    TaskSet everyPath(TaskSet through, TaskSet goal) {
        try (TaskSet open = new TaskSet(task, mode -> forest.difference(through.in(mode), goal.in(mode)));
                TaskSet candidates = waitingFrom(open)) {
            return task.bookmarks.find(
                    Bookmark.name("every path", moves()),
                    List.of(through, goal),
                    bookmark -> everyPath(through, goal, candidates, bookmark));
        }
    }

    private TaskSet everyPath(TaskSet through, TaskSet goal, TaskSet candidates, Bookmark bookmark) {
        TaskSet found = new TaskSet(task, goal::in);
        bookmark.earlier().ifPresent(place -> place.copyTo(0, found, task));
        for (boolean grew = true; grew; bookmark.markIfDue(List.of(found))) {
            try (TaskSet outside = new TaskSet(task, mode -> forest.difference(states.in(mode), found.in(mode)));
                    TaskSet escaping = waitingInto(mode -> actingInto(mode, candidates.in(mode), outside))) {
                grew = addAll(found, mode -> forest.difference(through.in(mode), escaping.in(mode)));
            }
        }
        return found;
    }

    /** Returns the largest part of a set of states in which each has a step, with no wait, to one of that part. */
    TaskSet endlessSteps(TaskSet within) {
        TaskSet left = new TaskSet(task, within::in);
        for (SymbolicConfiguration mode : task.modes) {
            for (boolean shrank = true; shrank; forest.tidy()) {
                int stepping = steppingInto(mode, left.in(mode), left);
                shrank = stepping != left.in(mode);
                left.root(mode).set(stepping);
            }
        }
        return left;
    }

    /** Does the same for switches. */
    TaskSet endlessSwitches(TaskSet within) {
        TaskSet left = new TaskSet(task, within::in);
        for (boolean shrank = true; shrank; forest.tidy()) {
            try (TaskSet switching = new TaskSet(task, mode -> switchingInto(mode, left.in(mode), left))) {
                shrank = left.retainAll(switching);
            }
        }
        return left;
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
    private void saturate(SymbolicConfiguration mode, int through, TaskSet set) {
        set.add(mode, actions.saturation(mode).closeBackwards(forest.union(through, set.in(mode)), set.in(mode)));
    }

    /** Returns whether the set grew. {@code more} may tidy the forest. */
    private boolean addAll(TaskSet set, ToIntFunction<SymbolicConfiguration> more) {
        boolean grew = false;
        for (SymbolicConfiguration mode : task.modes) {
            grew |= set.add(mode, more.applyAsInt(mode));
            forest.tidy();
        }
        return grew;
    }

    private TaskSet closeUnderWaits(
            String name,
            ToIntFunction<SymbolicConfiguration> starts,
            ToIntBiFunction<SymbolicConfiguration, Integer> neighbours) {
        try (TaskSet latest = new TaskSet(task, starts)) {
            return task.bookmarks.find(() -> name, List.of(latest), bookmark -> {
                TaskSet found = new TaskSet(task, latest::in);
                bookmark.earlier().ifPresent(place -> {
                    place.copyTo(0, found, task);
                    place.copyTo(1, latest, task);
                });
                for (SymbolicConfiguration mode : task.modes) {
                    while (latest.in(mode) != Forest.EMPTY) {
                        latest.root(mode)
                                .set(forest.difference(neighbours.applyAsInt(mode, latest.in(mode)), found.in(mode)));
                        found.add(mode, latest.in(mode));
                        bookmark.markIfDue(List.of(found, latest));
                        forest.tidy();
                    }
                }
                return found;
            });
        }
    }
}
