package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.property.ForwardSets;
import org.reachline.property.MoveFilter;

/**
 * Some waits, followed forwards. The layer at index k holds the waiting moments that they reach in exactly k units of time.
 * The layers end with the last that is not empty, or as soon as they show that a wait can last.
 */
final class WaitLayers implements ForwardSets.Waits {
    /** Most waits end sooner, and so are spared the search for a cycle. */
    private static final int FIRST_ANCHOR = 16;

    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet starts;
    private final MoveFilter moves;
    private final List<TaskSet> layers = new ArrayList<>();
    private boolean rests;

    /** The index of a layer whose moments all come again in later ones, so that each lies on or after a cycle. */
    private int recurring = -1;

    /** It closes {@code starts}, which are waiting states. */
    WaitLayers(ComposedSets sets, TaskSet starts, WaitingMoves waiting, MoveFilter moves) {
        this.sets = sets;
        this.starts = starts;
        this.moves = moves;
        task = sets.task;
        forest = task.forest;
        layers.add(waiting.atOnce(starts));
        int anchor = 0;
        try (TaskSet unseen = new TaskSet(task, _ -> Forest.EMPTY)) {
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
                    layers.add(waiting.afterOneUnit(last));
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

    @Override
    public void computeWorst(int set) {
        TaskSet passed = new TaskSet(task, _ -> Forest.EMPTY);
        if (!layers.isEmpty()) {
            try (EdgePreimages preimages = sets.preimages.taking(moves)) {
                WaitRetracer retracer = new WaitRetracer(task, preimages, starts, layers, passed);
                if (recurring >= 0) {
                    retracer.retraceCycle(recurring);
                } else {
                    TaskSet last = layers.getLast();
                    retracer.retraceLast(mode -> rests
                            ? forest.intersection(last.in(mode), sets.resting().in(mode))
                            : last.in(mode));
                }
            }
        }
        putStates(set, passed);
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
