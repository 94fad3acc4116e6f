package org.reachline.compose;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.property.ForwardSets;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;

/** Some waits in a task whose {@link InstantLoops} are harmless. They are followed forwards when first asked about. */
final class ComposedWaits implements ForwardSets.Waits {
    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Formula> waiting;
    private final MoveFilter moves;
    private final WaitingMoves going;
    private final EdgePreimages preimages;
    private final TaskSet starts;
    private final boolean anyAnsweredAtOnce;
    private @Nullable WaitLayers layers;

    /** {@code waiting} has the markings that lack the response. */
    ComposedWaits(ComposedSets sets, TaskSet begun, List<Formula> waiting, MoveFilter moves) {
        this.sets = sets;
        this.waiting = waiting;
        this.moves = moves;
        task = sets.task;
        forest = task.forest;
        preimages = sets.preimages.taking(moves);
        going = new WaitingMoves(task, preimages.moments, waiting, moves);
        starts = new TaskSet(task, mode -> going.waiting(mode, begun.in(mode)));
        anyAnsweredAtOnce = !starts.containsAll(begun);
    }

    private WaitLayers layers() {
        if (layers == null) {
            layers = new WaitLayers(sets, starts, going, preimages);
        }
        return layers;
    }

    @Override
    public boolean mayLast() {
        return layers().mayLast();
    }

    @Override
    public long longest() {
        return layers().longest();
    }

    @Override
    public void computeWorst(int set) {
        sets.put(set, onlyStates(layers().worst()));
    }

    @Override
    public void computeLasting(int set, int ends, ClaimScope scope) {
        TaskSet all = sets.get(ends);
        TaskSet passed = new TaskSet(task, _ -> Forest.EMPTY);
        try (WaitCone cone = new WaitCone(task, going, starts);
                TaskSet met =
                        cone.growUntil("among", (mode, moments) -> forest.intersection(moments, all.in(mode)), all);
                FairCore core = new FairCore(sets, cone.moments(), waiting, moves, scope)) {
            Optional<Visit> last = met.isEmpty() ? core.addCycle(passed) : Optional.of(sets.paths.easiestOf(met));
            last.ifPresent(end -> cone.retrace(end, preimages, passed));
        }
        task.spread(passed, moves, (mode, entered) -> forest.intersection(going.waiting(mode, entered), all.in(mode)));
        sets.put(set, onlyStates(passed));
    }

    @Override
    public long shortest() {
        if (anyAnsweredAtOnce) {
            return 0;
        }
        try (TaskSet answered = answered();
                WaitCone cone = new WaitCone(task, going, starts);
                TaskSet ends = untilAnswered(cone, answered)) {
            return ends.isEmpty() ? ReachableSets.Stays.TOO_LONG : cone.time();
        }
    }

    @Override
    public ReachableSets.Stays quickest() {
        try (TaskSet answered = answered();
                TaskSet passed = new TaskSet(task, _ -> Forest.EMPTY)) {
            if (!anyAnsweredAtOnce) {
                try (WaitCone cone = new WaitCone(task, going, starts);
                        TaskSet ends = untilAnswered(cone, answered)) {
                    cone.retrace(sets.paths.easiestOf(ends), preimages, passed);
                }
            }
            return new ShortestLayers(sets, onlyStates(passed), answered, moves);
        }
    }

    private TaskSet untilAnswered(WaitCone cone, TaskSet answered) {
        return cone.growUntil("ending in", (mode, moments) -> preimages.ending(mode, moments, answered), answered);
    }

    private TaskSet answered() {
        return new TaskSet(
                task,
                mode -> forest.difference(preimages.states.in(mode), going.waiting(mode, preimages.states.in(mode))));
    }

    private TaskSet onlyStates(TaskSet moments) {
        moments.retainAll(preimages.states);
        return moments;
    }

    @Override
    public void close() {
        if (layers != null) {
            layers.close();
        }
        starts.close();
        going.close();
        preimages.close();
    }
}
