package org.reachline.compose;

import java.util.List;
import java.util.SplittableRandom;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Formula;
import org.reachline.property.MoveFilter;

/**
 * Tries to tell whether all of some moments lead to a goal, with no search backwards. It runs them all on together, undisturbed,
 * and fires each transition as early as it can. Their timing then soon stops to differ, so a vast set runs together into a few moments.
 * Where it does not, {@link Nudges} help. From the few, paths to the goal are sought one by one. A moment without a path mostly
 * belongs to a line that has jammed, so that all its future is soon listed. Use once.
 *
 * <p>Each of the first moments leads to the goal or to one of those that are left. That needs harmless {@link InstantLoops},
 * also for the undisturbed line: each moment then leads in no time to one that has no step, and can wait or is at rest.
 */
final class Funnel implements AutoCloseable {
    private static final long FIRST_TURN_WORK = 100_000;

    /** It stops anyway once its set stops shrinking. Until then it may take this many times its work, since to give up wastes all. */
    private static final int OVERDRAFT = 2;

    /** A moment that has no path must not use up all the work. */
    private static final int LONGEST_TURNS_IN_WORK = 12;

    /** A line whose delays have no windows keeps its phases apart. It shows in a large set that hardly shrinks. */
    private static final double SLOWEST_SHRINKING = 0.9;

    /** A nudged line may need this many units of time before its set shrinks again. */
    private static final int MOST_SLOW_ROUNDS = 96;

    /** The moments that are known to lead to the goal. */
    final TaskSet leading;

    /** Once it has ended with {@link End#TRAPPED}: some states that have no path to the goal. */
    final TaskSet trapped;

    private final ComposedSets sets;
    private final ConfinedWalks walks;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet through;
    private final List<Formula> unmet;
    private final TaskSet goal;
    private final SplittableRandom random = new SplittableRandom(0);
    private final long workLimit;

    enum End {
        ALL_LEAD,
        TRAPPED,
        TOO_MANY,
        UNKNOWN
    }

    /**
     * @param through the moments with some markings
     * @param unmet for each configuration, a formula that fails only where the goal is met
     * @param goal states, with all that wait into them
     */
    Funnel(ComposedSets sets, TaskSet through, List<Formula> unmet, TaskSet goal, long work) {
        this.sets = sets;
        this.through = through;
        this.unmet = unmet;
        this.goal = goal;
        task = sets.task;
        forest = task.forest;
        walks = new ConfinedWalks(task, through);
        leading = new TaskSet(task, goal::in);
        trapped = new TaskSet(task, _ -> Forest.EMPTY);
        workLimit = forest.meter.work() + OVERDRAFT * work;
    }

    /** Runs a set on in place. However it ends, each of the set's first moments leads to the goal or to one that it has then. */
    End drain(TaskSet left, MoveFilter undisturbed) {
        try (EdgePreimages preimages = sets.preimages.taking(undisturbed);
                WaitingMoves moves = new WaitingMoves(task, preimages.moments, unmet, undisturbed);
                WaitingMoves all = new WaitingMoves(task, preimages.moments, unmet, MoveFilter.ALL);
                Nudges nudges = new Nudges(task, walks)) {
            task.modes.forEach(mode -> left.root(mode).set(moves.waiting(mode, left.in(mode))));
            int slowRounds = 0;
            for (double before = Double.MAX_VALUE; !left.isEmpty(); ) {
                if (workLeft() < 0 || !runOn(left, moves, preimages, nudges)) {
                    return End.UNKNOWN;
                }
                double size = left.size().doubleValue();
                boolean tooMany = size > Math.max((double) sets.tuning.fewMoments(), SLOWEST_SHRINKING * before);
                if (size > 0 && (tooMany || size >= before) && !leadOne(left, all)) {
                    return trapped.isEmpty() ? End.UNKNOWN : End.TRAPPED;
                }
                if (tooMany && (++slowRounds > MOST_SLOW_ROUNDS || !nudges.chooseFor(left, size))) {
                    return End.TOO_MANY;
                }
                before = size;
            }
            return End.ALL_LEAD;
        }
    }

    /** Takes all steps, and then a nudge or one unit of time. Returns false, and changes nothing, if a path may have gone astray. */
    private boolean runOn(TaskSet left, WaitingMoves moves, EdgePreimages preimages, Nudges nudges) {
        try (TaskSet passed = moves.atOnce(left)) {
            if (task.modes.stream()
                    .anyMatch(mode -> forest.difference(passed.in(mode), through.in(mode)) != Forest.EMPTY
                            || task.leavable(mode, passed.in(mode)) != Forest.EMPTY)) {
                return false;
            }
            task.modes.forEach(mode -> left.root(mode).set(Forest.EMPTY));
            for (SymbolicConfiguration mode : task.modes) {
                int still = nudges.apply(mode, preimages.withoutSteps(mode, passed.in(mode)), left);
                left.add(mode, task.images.image(still, mode.dynamics().tick()));
            }
            left.removeAll(leading);
            return true;
        }
    }

    /** Seeks a path to the goal from one of the moments left. Others that run into that path then need none. */
    private boolean leadOne(TaskSet left, WaitingMoves all) {
        Visit start = left.typical(random::nextInt);
        long most = workLeft() / OVERDRAFT / LONGEST_TURNS_IN_WORK;
        for (long turn = Math.min(FIRST_TURN_WORK, most); turn > 0 && turn <= most; turn *= 2) {
            Visit far = walks.towards(leading, start, turn);
            if (leading.contains(far)
                    || futureLeads(far, all, 2 * turn)
                    || (trapped.isEmpty()
                            && ConfinedPaths.find(task, start.mode, start.state, through, goal, turn / 2)
                                    .isPresent())) {
                leading.add(start.mode, forest.singleton(start.state));
                left.removeAll(leading);
                return true;
            }
            if (!trapped.isEmpty()) {
                return false;
            }
        }
        return false;
    }

    /** Lists the future of a moment, and tells whether that has shown a path. If all of it has none, it is {@link #trapped}. */
    private boolean futureLeads(Visit start, WaitingMoves all, long work) {
        long end = forest.meter.work() + work;
        EdgePreimages preimages = sets.preimages;
        try (TaskSet first = TaskSet.of(task, start);
                TaskSet future = all.atOnce(first);
                TaskSet latest = new TaskSet(task, future::in)) {
            while (!latest.isEmpty()) {
                if (latest.meets(leading) || preimages.anyActsInto(latest, leading)) {
                    return through.containsAll(future);
                }
                if (forest.meter.work() > end) {
                    return false;
                }
                try (TaskSet later = all.afterOneUnit(latest)) {
                    for (SymbolicConfiguration mode : task.modes) {
                        latest.root(mode).set(forest.difference(later.in(mode), future.in(mode)));
                        future.add(mode, later.in(mode));
                    }
                }
            }
            // The last moment of a deadlock may be no state.
            try (TaskSet earlier = preimages.waitingInto(future::in)) {
                TaskSet lost = preimages.anyActsInto(earlier, preimages.moments) ? future : earlier;
                task.modes.forEach(
                        mode -> trapped.add(mode, forest.intersection(lost.in(mode), preimages.states.in(mode))));
            }
            return false;
        }
    }

    private long workLeft() {
        return workLimit - forest.meter.work();
    }

    @Override
    public void close() {
        leading.close();
        trapped.close();
    }
}
