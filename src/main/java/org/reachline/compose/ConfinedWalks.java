package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.VectorSuccessors;

/**
 * Walks at random by steps, waits and switches, within a set of moments. A walk finds its way through a line's modes, where the
 * marking of a far goal gives a search no hint. Deterministic.
 */
final class ConfinedWalks {
    private static final int MOST_REMEMBERED = 256;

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
     * Returns whether one walk gets into a set within this much work. If so, it adds its start to the set, and the states by which
     * it entered configurations.
     */
    boolean join(SymbolicConfiguration first, int[] start, TaskSet leading, long work) {
        long end = forest.meter.work() + work;
        Visit here = visit(first, start);
        Set<Visit> passed = new LinkedHashSet<>(List.of(here));
        while (!forest.contains(leading.in(here.mode), here.state)) {
            List<Visit> next = next(here);
            if (next.isEmpty() || forest.meter.work() > end || !forest.contains(through.in(here.mode), here.state)) {
                return false;
            }
            SymbolicConfiguration before = here.mode;
            here = next.get(random.nextInt(next.size()));
            if (here.mode.index() != before.index() && passed.size() < MOST_REMEMBERED) {
                passed.add(here);
            }
        }
        passed.forEach(visit -> leading.add(visit.mode, forest.singleton(visit.state)));
        return true;
    }

    private List<Visit> next(Visit source) {
        SymbolicConfiguration mode = source.mode;
        List<Visit> next = new ArrayList<>();
        successors.forEach(source.state, mode.dynamics().step(), target -> next.add(visit(mode, target)));
        successors
                .any(source.state, mode.dynamics().tick())
                .filter(later -> !Arrays.equals(later, source.state))
                .ifPresent(later -> next.add(visit(mode, later)));
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isPresent()
                    && successors.any(source.state, passage.guard()).isPresent()) {
                next.add(visit(
                        task.modes.get(passage.target()),
                        passage.carry().orElseThrow().image(source.state)));
            }
        }
        forest.meter.spend(source.state.length * (1 + next.size()));
        return next;
    }

    private static Visit visit(SymbolicConfiguration mode, int[] moment) {
        return new Visit(mode, moment, null, 0, Visit.NO_SWITCH);
    }
}
