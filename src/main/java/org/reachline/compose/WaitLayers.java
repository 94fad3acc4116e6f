package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Formula;
import org.reachline.property.ForwardSets;
import org.reachline.property.MoveFilter;

/**
 * Some waits, followed forwards. The layer at index k holds the waiting moments that they reach in exactly k units of time.
 * The layers end with the last that is not empty, or as soon as they show that a wait can last.
 */
final class WaitLayers implements ForwardSets.Waits {
    /** Most waits end sooner, and so are spared the search for a cycle. */
    private static final int FIRST_ANCHOR = 16;

    /** Going back through the layers keeps every worst wait for this long, so that a small line's trace shows the nearest. */
    private static final long WORK_FOR_ALL_STARTS = 1_000_000;

    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet starts;
    private final List<Formula> waiting;
    private final MoveFilter moves;
    private final List<TaskSet> layers = new ArrayList<>();
    private boolean rests;

    /** The index of a layer whose moments all come again in later ones, so that each lies on or after a cycle. */
    private int recurring = -1;

    /** It takes {@code starts} over. {@code waiting} has the markings that lack the response. */
    WaitLayers(ComposedSets sets, TaskSet starts, List<Formula> waiting, MoveFilter moves) {
        this.sets = sets;
        this.starts = starts;
        this.waiting = waiting;
        this.moves = moves;
        task = sets.task;
        forest = task.forest;
        int anchor = 0;
        try (WaitingMoves going = new WaitingMoves(task, sets.preimages.moments, waiting, moves);
                TaskSet unseen = new TaskSet(task, _ -> Forest.EMPTY)) {
            task.modes.forEach(mode -> starts.root(mode).set(going.waiting(mode, starts.in(mode))));
            layers.add(going.atOnce(starts));
            while (!layers.getLast().isEmpty() && !mayLast()) {
                TaskSet last = layers.getLast();
                int index = layers.size() - 1;
                task.modes.forEach(mode -> unseen.root(mode).set(forest.difference(unseen.in(mode), last.in(mode))));
                rests = last.meets(sets.resting());
                if (anchor > 0 && unseen.isEmpty()) {
                    recurring = anchor;
                } else if (index >= Math.max(FIRST_ANCHOR, 2 * anchor)) {
                    anchor = index;
                    task.modes.forEach(mode -> unseen.root(mode).set(last.in(mode)));
                }
                if (!mayLast()) {
                    layers.add(going.afterOneUnit(last));
                }
            }
        }
        if (!mayLast()) {
            layers.removeLast().close();
        }
    }

    @Override
    public boolean mayLast() {
        return rests || recurring >= 0;
    }

    @Override
    public long longest() {
        return Math.max(0, layers.size() - 1);
    }

    @Override
    public void computeAll(int set) {
        TaskSet all = new TaskSet(task, _ -> Forest.EMPTY);
        for (TaskSet layer : layers) {
            task.modes.forEach(mode -> all.add(mode, layer.in(mode)));
            forest.tidy();
        }
        putStates(set, all);
    }

    /**
     * A trace must get to where the wait begins, and a path to just any state can cost far more than the count. So it first seeks
     * a path to any of the starts that lead to the last layer, and follows the waits of that one.
     */
    @Override
    public void computeWorst(int set) {
        try (TaskSet lasting = startsLeadingToEnds();
                TaskSet near = sets.paths.nearestOf(lasting);
                WaitLayers own = new WaitLayers(sets, new TaskSet(task, near::in), waiting, moves)) {
            putStates(set, (own.mayLast() == mayLast() && !near.isEmpty() ? own : this).retraced());
        }
    }

    private TaskSet startsLeadingToEnds() {
        try (EdgePreimages preimages = sets.preimages.taking(moves);
                TaskSet leading = new TaskSet(task, this::ends)) {
            long end = forest.meter.work() + WORK_FOR_ALL_STARTS;
            for (int index = layers.size() - 1; index > 0; index--) {
                if (forest.meter.work() > end) {
                    sets.paths.keepEasiest(leading);
                }
                TaskSet earlier = layers.get(index - 1);
                preimages.closeUnderActions(leading, layers.get(index), preimages.states);
                task.modes.forEach(
                        mode -> leading.root(mode).set(preimages.unitBefore(mode, earlier.in(mode), leading.in(mode))));
            }
            preimages.closeUnderActions(leading, layers.getFirst(), preimages.states);
            return new TaskSet(task, mode -> forest.intersection(starts.in(mode), leading.in(mode)));
        }
    }

    private int ends(SymbolicConfiguration mode) {
        int last = layers.getLast().in(mode);
        return rests ? forest.intersection(last, sets.resting().in(mode)) : last;
    }

    private TaskSet retraced() {
        TaskSet passed = new TaskSet(task, _ -> Forest.EMPTY);
        try (EdgePreimages preimages = sets.preimages.taking(moves)) {
            WaitRetracer retracer = new WaitRetracer(task, preimages, starts, layers, passed);
            if (recurring >= 0) {
                retracer.retraceCycle(recurring);
            } else {
                retracer.retraceLast(this::ends);
            }
        }
        return passed;
    }

    private void putStates(int set, TaskSet moments) {
        try (moments) {
            sets.put(
                    set,
                    new TaskSet(task, mode -> forest.intersection(moments.in(mode), sets.preimages.states.in(mode))));
        }
    }

    @Override
    public void close() {
        starts.close();
        layers.forEach(TaskSet::close);
    }
}
