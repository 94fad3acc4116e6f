package org.reachline.compose;

import java.math.BigInteger;
import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Formula;
import org.reachline.property.MoveFilter;

/**
 * Tries to show that all of some states lead to a goal, with no search backwards. It runs them all on together, undisturbed,
 * and fires each transition as early as it can. Their timing then soon stops to differ, so a vast set runs together into a few moments.
 * From those, paths to the goal are sought one by one.
 *
 * <p>Each of the states leads to the goal or to one of the moments that are left. That needs harmless {@link InstantLoops},
 * also for the undisturbed line: each moment then leads in no time to one that has no step, and can wait or is at rest.
 */
final class Funnel {
    private static final long FIRST_TURN_WORK = 100_000;

    /** A moment that has no path must not use up all the work. */
    private static final int LONGEST_TURNS_IN_WORK = 12;

    /** A line whose delays have no windows keeps its phases apart. It shows in a large set that hardly shrinks. */
    private static final int FEW_MOMENTS = 20_000;

    private static final double SLOWEST_SHRINKING = 0.9;

    private final ComposedSets sets;
    private final ConfinedWalks walks;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet through;
    private final TaskSet goal;
    private final long workLimit;

    /** {@code through} holds moments, and {@code goal} states. Both depend on the marking alone. */
    Funnel(ComposedSets sets, TaskSet through, TaskSet goal, long work) {
        this.sets = sets;
        this.through = through;
        this.goal = goal;
        task = sets.task;
        forest = task.forest;
        walks = new ConfinedWalks(task, through);
        workLimit = forest.meter.work() + work;
    }

    /** Returns false if it cannot tell. {@code unmet} has the markings outside the goal. */
    boolean drains(TaskSet starts, List<Formula> unmet) {
        MoveFilter undisturbed = MoveFilter.undisturbed(task.model);
        try (EdgePreimages preimages = sets.preimages.taking(undisturbed);
                WaitingMoves moves = new WaitingMoves(task, preimages.moments, unmet, undisturbed);
                TaskSet left = new TaskSet(task, mode -> moves.waiting(mode, starts.in(mode)));
                TaskSet leading = new TaskSet(task, goal::in)) {
            if (InstantLoops.canOnlySwitch(task, preimages, sets.resting())) {
                return false;
            }
            for (BigInteger before = sets.preimages.moments.size(); !left.isEmpty(); ) {
                if (workLeft() < 0 || !runOn(left, moves, preimages, leading)) {
                    return false;
                }
                BigInteger size = left.size();
                if (size.doubleValue() > Math.max(FEW_MOMENTS, SLOWEST_SHRINKING * before.doubleValue())) {
                    return false;
                }
                if (size.signum() > 0 && size.compareTo(before) >= 0 && !leadOne(left, leading)) {
                    return false;
                }
                before = size;
            }
            return true;
        }
    }

    /** Takes all steps, and then one unit of time. Returns false if a path may have gone astray. */
    private boolean runOn(TaskSet left, WaitingMoves moves, EdgePreimages preimages, TaskSet leading) {
        try (TaskSet passed = moves.atOnce(left)) {
            for (SymbolicConfiguration mode : task.modes) {
                if (forest.difference(passed.in(mode), through.in(mode)) != Forest.EMPTY
                        || task.leavable(mode, passed.in(mode)) != Forest.EMPTY) {
                    return false;
                }
                int still = preimages.withoutSteps(mode, passed.in(mode));
                int later = task.images.image(still, mode.dynamics().tick());
                left.root(mode).set(forest.difference(later, leading.in(mode)));
            }
            return true;
        }
    }

    /** Seeks a path to the goal from one of the moments left. Others that run into that path then need none. */
    private boolean leadOne(TaskSet left, TaskSet leading) {
        SymbolicConfiguration mode = task.modes.stream()
                .filter(own -> left.in(own) != Forest.EMPTY)
                .findFirst()
                .orElseThrow();
        int[] moment = forest.first(left.in(mode));
        long most = workLeft() / LONGEST_TURNS_IN_WORK;
        for (long turn = Math.min(FIRST_TURN_WORK, most); turn > 0 && turn <= most; turn *= 2) {
            if (walks.join(mode, moment, leading, turn)
                    || ConfinedPaths.find(task, mode, moment, through, goal, turn / 2)
                            .isPresent()) {
                leading.add(mode, forest.singleton(moment));
                left.root(mode).set(forest.difference(left.in(mode), leading.in(mode)));
                return true;
            }
        }
        return false;
    }

    private long workLeft() {
        return workLimit - forest.meter.work();
    }
}
