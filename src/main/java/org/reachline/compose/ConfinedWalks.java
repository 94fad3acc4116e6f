package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.VectorSuccessors;
import org.reachline.property.MoveFilter;

/**
 * Walks at random by steps, waits and switches, within a set of moments. A walk finds its way through a line's modes, where the
 * marking of a far goal gives a search no hint. Deterministic.
 */
final class ConfinedWalks {
    private static final int MOST_REMEMBERED = 256;
    static final int TRIAL_MOVES = 1_000;

    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet through;
    private final VectorSuccessors successors;
    private final SplittableRandom random = new SplittableRandom(0);

    ConfinedWalks(SymbolicTask task, TaskSet through) {
        this.task = task;
        this.through = through;
        forest = task.forest;
        successors = new VectorSuccessors(forest.meter);
    }

    /**
     * Walks until it gets into a set, is about to go astray, or has done this much work, and returns where it is then. If it gets
     * there, it adds its start to the set, and the states by which it entered configurations.
     */
    Visit towards(TaskSet leading, Visit start, long work) {
        long end = forest.meter.work() + work;
        Visit here = start;
        Set<Visit> passed = new LinkedHashSet<>(List.of(here));
        for (Visit before = start; !leading.contains(here); ) {
            if (!through.contains(here)) {
                return before;
            }
            List<Visit> next = next(here, here.mode.dynamics().step(), MoveFilter.ALL);
            if (next.isEmpty() || forest.meter.work() > end) {
                return here;
            }
            before = here;
            here = next.get(random.nextInt(next.size()));
            if (here.mode.index() != before.mode.index() && passed.size() < MOST_REMEMBERED) {
                passed.add(here);
            }
        }
        passed.forEach(visit -> leading.add(visit.mode, forest.singleton(visit.state)));
        return here;
    }

    /** Returns the fewest levels of any configuration on one walk. */
    int fewestLevels(Visit start, FilteredActions actions) {
        int fewest = Integer.MAX_VALUE;
        List<Visit> next = List.of(start);
        for (int moves = 0; moves < TRIAL_MOVES && !next.isEmpty(); moves++) {
            Visit here = next.get(random.nextInt(next.size()));
            if (!through.contains(here)) {
                return Integer.MAX_VALUE;
            }
            fewest = Math.min(fewest, here.state.length);
            next = next(here, actions.step(here.mode), actions.filter);
        }
        return fewest;
    }

    /** Returns the moves of a walk to a goal that waits only where it has no step, or {@link #TRIAL_MOVES} if it fails. */
    int eagerMoves(Visit start, FilteredActions actions, TaskSet goal) {
        Visit here = start;
        for (int moves = 0; moves < TRIAL_MOVES; moves++) {
            if (goal.contains(here)) {
                return moves;
            }
            List<Visit> next = steps(here, actions.step(here.mode));
            next = next.isEmpty() ? next(here, actions.step(here.mode), actions.filter) : next;
            if (next.isEmpty() || !through.contains(here)) {
                break;
            }
            here = next.get(random.nextInt(next.size()));
        }
        return TRIAL_MOVES;
    }

    private List<Visit> steps(Visit source, Relation steps) {
        List<Visit> next = new ArrayList<>();
        successors.forEach(source.state, steps, target -> next.add(Visit.at(source.mode, target)));
        return next;
    }

    private List<Visit> next(Visit source, Relation steps, MoveFilter moves) {
        SymbolicConfiguration mode = source.mode;
        List<Visit> next = steps(source, steps);
        successors
                .any(source.state, mode.dynamics().tick())
                .filter(later -> !Arrays.equals(later, source.state))
                .ifPresent(later -> next.add(Visit.at(mode, later)));
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isPresent()
                    && moves.takesSwitch(passage.index())
                    && successors.any(source.state, passage.guard()).isPresent()) {
                next.add(Visit.at(
                        task.modes.get(passage.target()),
                        passage.carry().orElseThrow().image(source.state)));
            }
        }
        forest.meter.spend(source.state.length * (1 + next.size()));
        return next;
    }
}
