package org.reachline.compose;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Counter;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.LabelledPaths;
import org.reachline.compose.diagram.Relations;
import org.reachline.model.StateFormula.Fires;
import org.reachline.property.MoveFilter;

/**
 * Finds a <i>trap</i>: moments that lack a goal, and that no move or wait leaves. If there is none, all moments lead to the goal.
 *
 * <p>Each trap holds an <i>end</i>, which is a trap whose moments all lead to each other. Whatever move is possible in an end lies on a cycle
 * in it. So the search notes which moves are still possible among its moments, asks the structure which of those are {@link
 * RepeatableMoves}, and drops every moment that has another. It also drops those with a running clock that nothing restarts. A station that must not
 * finish thus stops its neighbours, and they stop theirs, in a few rounds whatever their times. What is left then is searched backwards.
 *
 * <p>No steps may go round in no time.
 */
final class TrapSearch {
    /** After so many rounds in a row that rule out no further move, it searches backwards. */
    private static final int MOST_IDLE_ROUNDS = 4;

    /** A round stops about one station, so a very long line is better searched backwards too. */
    private static final int MOST_ROUNDS = 32;

    private final SymbolicTask task;
    private final Forest forest;
    private final EdgePreimages all;
    private final TaskSet open;
    private final TaskSet goal;
    private final Fires steps;
    private final List<Fires> live;

    /**
     * @param all takes every step, and the switches that a path may take
     * @param open the moments with some markings. A move to any other counts as impossible.
     * @param goal likewise, within those. It is also met where one of the steps is possible.
     * @param live each end of all the moves is known to fire one of each of these
     */
    TrapSearch(SymbolicTask task, EdgePreimages all, TaskSet open, TaskSet goal, Fires steps, List<Fires> live) {
        this.live = live;
        this.task = task;
        this.all = all;
        this.open = open;
        this.goal = goal;
        this.steps = steps;
        forest = task.forest;
    }

    /**
     * Returns a trap such that each of the starts leads to it or to the goal. It tries the few {@link SwitchRoutes} first. If other switches lead out
     * of the trap that those leave, it follows them for a while, and else begins again with these too.
     */
    TaskSet after(TaskSet starts) {
        SwitchRoutes routes = new SwitchRoutes(
                task,
                all.moves(),
                mode -> goal.in(mode) != Forest.EMPTY
                        || !steps.transitions().get(mode).isEmpty(),
                mode -> open.in(mode) != Forest.EMPTY);
        while (true) {
            long begun = forest.meter.work();
            BitSet passed = routes.configurationsAfter(mode -> starts.in(mode) != Forest.EMPTY);
            TaskSet trap = among(mode -> passed.get(mode.index()) ? open.in(mode) : Forest.EMPTY, routes.moves());
            if (!routes.add(switchesFrom(trap))
                    || forest.tryWithin((forest.meter.work() - begun) / 2, () -> keepTrapInFuture(trap))) {
                return trap;
            }
            trap.close();
        }
    }

    /** Returns the largest trap among some moments, which should be few. */
    TaskSet largestAmong(TaskSet moments) {
        TaskSet left = lackingGoal(moments::in);
        dropAllLeaving(left, all);
        return left;
    }

    /** Returns a trap that has all ends among some moments. The filter takes all steps. */
    private TaskSet among(ToIntFunction<SymbolicConfiguration> moments, MoveFilter moves) {
        try (TaskSet first = lackingGoal(moments)) {
            return task.bookmarks.find(
                    Bookmark.name(
                            "trap", moves, Bookmark.name("of", all.moves()).get(), steps.transitions()),
                    List.of(first, open, goal),
                    bookmark -> among(first, moves, bookmark));
        }
    }

    private TaskSet among(TaskSet first, MoveFilter moves, Bookmark bookmark) {
        TaskSet left = new TaskSet(task, first::in);
        Optional<Bookmark.Place> earlier = bookmark.earlier();
        earlier.ifPresent(place -> place.copyTo(0, left, task));
        int done = earlier.map(place -> place.number(0)).orElse(0);
        try (EdgePreimages preimages = all.taking(moves)) {
            MoveFilter known = moves;
            for (int round = done, idle = 0;
                    round < MOST_ROUNDS && idle < MOST_IDLE_ROUNDS && !left.isEmpty();
                    round++) {
                if (idle > 0) {
                    dropLeaving(left, preimages, idle > 1);
                }
                MoveFilter possible = possibleMoves(left, moves);
                if (hasNoEnd(possible, moves)) {
                    left.removeAll(left);
                }
                RepeatableMoves repeatable = new RepeatableMoves(task, possible);
                idle = repeatable.moves.equals(known) ? idle + 1 : 0;
                known = repeatable.moves;
                if (idle == 0) {
                    task.modes.forEach(mode -> dropPassing(left, mode, possible, repeatable));
                }
                bookmark.markIfDue(List.of(left), round + 1);
            }
            if (done < MOST_ROUNDS) {
                bookmark.mark(List.of(left::in), List.of(BigInteger.valueOf(MOST_ROUNDS)));
            }
            dropAllLeaving(left, preimages);
        }
        return left;
    }

    /**
     * Goes back from a trap to the nearest starts, which have little left to do, and replaces it by the largest trap in their future. That may be
     * empty. Returns false if no start leads to the first trap at all.
     */
    boolean moveTowards(TaskSet starts, TaskSet trap) {
        try (TaskSet lacking = lackingGoal(open::in)) {
            for (; !trap.meets(starts); forest.tidy()) {
                boolean grew = false;
                for (SymbolicConfiguration mode : task.modes) {
                    grew |= trap.add(mode, all.actingInto(mode, lacking.in(mode), trap));
                    grew |= trap.add(mode, all.unitBefore(mode, lacking.in(mode), trap.in(mode)));
                }
                if (!grew) {
                    return false;
                }
            }
            trap.retainAll(starts);
            keepTrapInFuture(trap);
            return true;
        }
    }

    /** Replaces some moments without the goal by the largest trap among all that they lead to. */
    private void keepTrapInFuture(TaskSet moments) {
        ToIntBiFunction<SymbolicConfiguration, Integer> future = (mode, first) -> task.closure(
                lackingGoal(mode, first),
                latest -> lackingGoal(
                        mode,
                        forest.union(
                                task.images.image(latest, mode.dynamics().step()),
                                task.images.image(latest, mode.dynamics().tick()))));
        task.modes.forEach(mode -> moments.add(mode, future.applyAsInt(mode, moments.in(mode))));
        task.spread(moments, all.moves(), future);
        dropAllLeaving(moments, all);
    }

    private boolean hasNoEnd(MoveFilter possible, MoveFilter moves) {
        return task.modes.stream().allMatch(mode -> task.leaving(mode, moves).equals(task.leaving(mode, all.moves())))
                && live.stream()
                        .anyMatch(needed -> task.modes.stream()
                                .allMatch(mode -> possible.avoidedIn(mode.index())
                                        .containsAll(needed.transitions().get(mode.index()))));
    }

    private TaskSet lackingGoal(ToIntFunction<SymbolicConfiguration> moments) {
        return new TaskSet(task, mode -> lackingGoal(mode, moments.applyAsInt(mode)));
    }

    private int lackingGoal(SymbolicConfiguration mode, int moments) {
        int unmet = forest.difference(forest.intersection(moments, open.in(mode)), goal.in(mode));
        return forest.difference(
                unmet, all.firing(mode, unmet, steps.transitions().get(mode.index())));
    }

    private void dropAllLeaving(TaskSet left, EdgePreimages preimages) {
        try (TaskSet outside = outside(left);
                TaskSet leaving = preimages.momentsLeadingInto(left, outside)) {
            left.removeAll(leaving);
        }
    }

    /** Returns the switches that are possible in some of these moments. */
    private BitSet switchesFrom(TaskSet moments) {
        BitSet switches = new BitSet();
        task.passages.forEach(passage -> switches.set(
                passage.index(),
                passage.carry().isPresent() && all.moves().takesSwitch(passage.index()) && isTaken(passage, moments)));
        return switches;
    }

    private TaskSet outside(TaskSet left) {
        return new TaskSet(task, mode -> forest.difference(open.in(mode), left.in(mode)));
    }

    /** Drops the moments that one step or some switches lead out from, or else all that lead out within a unit of time. */
    private void dropLeaving(TaskSet left, EdgePreimages preimages, boolean withinAUnit) {
        try (TaskSet outside = outside(left)) {
            BitSet begun = new BitSet();
            task.turns.backwardsFrom(index -> outside.in(index) != Forest.EMPTY).run((mode, _) -> {
                int own = left.in(mode);
                int leaving = preimages.switchingInto(mode, own, outside);
                if (!begun.get(mode.index())) {
                    begun.set(mode.index());
                    leaving = forest.union(leaving, preimages.steppingInto(mode, own, outside));
                    leaving = withinAUnit
                            ? forest.union(leaving, preimages.unitBefore(mode, own, outside.in(mode)))
                            : leaving;
                }
                leaving = withinAUnit ? mode.saturation().closeBackwards(own, leaving) : leaving;
                left.remove(mode, leaving);
                boolean grew = outside.add(mode, leaving);
                forest.tidy();
                return grew;
            });
        }
    }

    private MoveFilter possibleMoves(TaskSet left, MoveFilter moves) {
        List<List<Integer>> impossible = new ArrayList<>();
        for (SymbolicConfiguration mode : task.modes) {
            BitSet fired = Counter.labels(forest, left.in(mode), mode.dynamics().step());
            fired.flip(0, mode.configuration().transitions().size());
            impossible.add(fired.stream().boxed().toList());
        }
        BitSet switches = switchesFrom(left);
        return MoveFilter.stepsAnd(task.model, index -> switches.get(index) && moves.takesSwitch(index))
                .avoiding(new Fires(impossible));
    }

    /** Drops the moments that have a move or a wait after which they cannot come again. */
    private void dropPassing(
            TaskSet left, SymbolicConfiguration mode, MoveFilter possible, RepeatableMoves repeatable) {
        for (SymbolicSwitch passage : task.leaving(mode, possible)) {
            if (!repeatable.moves.takesSwitch(passage.index())) {
                left.remove(mode, taking(passage, left));
            }
        }
        List<Integer> spent = new ArrayList<>(repeatable.moves.avoidedIn(mode.index()));
        spent.removeAll(Set.copyOf(possible.avoidedIn(mode.index())));
        try (Relations scratch = new Relations(forest)) {
            left.remove(
                    mode,
                    isWhollyOpen(mode.index()) || spent.isEmpty()
                            ? all.firing(mode, left.in(mode), spent)
                            : task.images.sources(
                                    left.in(mode),
                                    LabelledPaths.of(mode.dynamics().step(), spent, scratch),
                                    open.in(mode)));
        }
        dropRunning(left, mode, repeatable.untouchedIn(mode));
        forest.tidy();
    }

    /** An end with a running clock on one of these places lets no time pass, and so has no steps either. */
    private void dropRunning(TaskSet left, SymbolicConfiguration mode, BitSet places) {
        int stopped = task.withClocksStopped(mode, left.in(mode), places::get);
        int running = forest.difference(left.in(mode), stopped);
        left.remove(
                mode,
                isWhollyOpen(mode.index())
                        ? task.images.image(running, mode.patient())
                        : forest.union(
                                all.unitBefore(mode, running, open.in(mode)), all.steppingInto(mode, running, open)));
    }

    private boolean isTaken(SymbolicSwitch passage, TaskSet moments) {
        return isWhollyOpen(passage.target())
                ? task.images.pairsAny(moments.in(passage.source()), passage.guard())
                : taking(passage, moments) != Forest.EMPTY;
    }

    private int taking(SymbolicSwitch passage, TaskSet moments) {
        return isWhollyOpen(passage.target())
                ? task.images.image(moments.in(passage.source()), passage.guard())
                : task.uncross(passage, moments.in(passage.source()), open.in(passage.target()));
    }

    private boolean isWhollyOpen(int configuration) {
        return open.in(configuration) == all.moments.in(configuration);
    }
}
