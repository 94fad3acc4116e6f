package org.reachline.compose;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Witness;

/** Seeks a path that keeps within a set, state by state and guided by the markings of its goal. It need not be a shortest one. */
final class ConfinedPaths {
    private static final long[] NOT_EXPANDED = {};

    private ConfinedPaths() {}

    /** Returns a path into a goal that is not empty, if this much work finds one that a result has room for. */
    static Optional<List<Move>> find(SymbolicTask task, State start, TaskSet through, TaskSet goal, long work) {
        SymbolicConfiguration first = task.modes.get(start.configuration());
        Forest forest = task.forest;
        Meter meter = forest.meter;
        SymbolicConfiguration last = task.modes.stream()
                .filter(mode -> goal.in(mode) != Forest.EMPTY)
                .min(Comparator.comparing(mode -> mode.index() != first.index()))
                .orElseThrow();
        GoalDistance distance = new GoalDistance(task, last, goal.in(last));
        meter.allocate(StateNovelty.BYTES);
        StateNovelty novelty = new StateNovelty();
        List<Visit> ends = new ArrayList<>();
        try (BestFirstSearch search = new BestFirstSearch(
                task,
                List.of(new Visit(first, first.vectorOf(start), null, 0, Visit.NO_SWITCH)),
                visit -> visit.moves < Witness.MAX_MOVES && through.contains(visit)
                        ? ComposedWitnessSearch.rank(visit, distance, novelty, meter)
                        : NOT_EXPANDED,
                (visit, _) -> {
                    if (goal.contains(visit)) {
                        ends.add(visit);
                    }
                })) {
            search.run(work, () -> !ends.isEmpty());
        }
        meter.free(StateNovelty.BYTES);
        return ends.stream().findFirst().map(Visit::path);
    }
}
