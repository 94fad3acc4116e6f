package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.VectorSuccessors;
import org.reachline.property.MoveFilter;

/**
 * Shows by random walks that each moment of a small configuration leads to a set. A walk finds its way through a line's modes and counters, where
 * the structure gives no hint. Deterministic.
 */
final class HomewardWalks {
    private static final long FIRST_WALK_WORK = 100_000;

    private final SymbolicTask task;
    private final Forest forest;
    private final VectorSuccessors successors;
    private final SplittableRandom random = new SplittableRandom(0);

    HomewardWalks(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
        successors = new VectorSuccessors(forest.meter);
    }

    /** Adds to a set moments of a configuration that lead to it. Returns whether it has them all within about this much work. */
    boolean addAll(TaskSet leading, SymbolicConfiguration mode, TaskSet moments, long work) {
        long end = forest.meter.work() + work;
        for (long length = FIRST_WALK_WORK; forest.meter.work() < end; forest.tidy()) {
            int left = forest.difference(moments.in(mode), leading.in(mode));
            if (left == Forest.EMPTY) {
                return true;
            }
            if (!walk(
                    leading,
                    Visit.at(mode, forest.choose(left, random::nextInt)),
                    Math.min(end, forest.meter.work() + length))) {
                length = Math.min(work, length + length / 4);
            }
        }
        return false;
    }

    private boolean walk(TaskSet leading, Visit start, long end) {
        Set<Visit> passed = new LinkedHashSet<>();
        for (Visit here = start; !leading.contains(here); ) {
            List<Visit> next = next(here);
            if (next.isEmpty() || forest.meter.work() > end) {
                return false;
            }
            if (here.mode.index() == start.mode.index()) {
                passed.add(here);
            }
            here = next.get(random.nextInt(next.size()));
        }
        passed.forEach(visit -> leading.add(visit.mode, forest.singleton(visit.state)));
        return true;
    }

    private List<Visit> next(Visit source) {
        SymbolicConfiguration mode = source.mode;
        List<Visit> next = new ArrayList<>();
        successors.forEach(source.state, mode.dynamics().step(), target -> next.add(Visit.at(mode, target)));
        successors
                .any(source.state, mode.dynamics().tick())
                .filter(later -> !Arrays.equals(later, source.state))
                .ifPresent(later -> next.add(Visit.at(mode, later)));
        for (SymbolicSwitch passage : task.leaving(mode, MoveFilter.ALL)) {
            if (successors.any(source.state, passage.guard()).isPresent()) {
                next.add(Visit.at(
                        task.modes.get(passage.target()),
                        passage.carry().orElseThrow().image(source.state)));
            }
        }
        forest.meter.spend(1 + source.state.length * (1 + next.size()));
        return next;
    }
}
