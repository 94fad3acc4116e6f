package org.reachline.compose;

import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.property.ClaimTurn;

/**
 * Some waits, followed forwards. The layer at index k holds the waiting moments that they reach in exactly k units of time.
 * The layers end with the last that is not empty, or as soon as they show that a wait can last.
 */
final class WaitLayers implements AutoCloseable {
    /** Most waits end sooner, and so are spared the search for a cycle. */
    private static final int FIRST_ANCHOR = 16;

    /** Going back through the layers keeps every worst wait for this long, so that a small line's trace shows the nearest. */
    private static final long WORK_FOR_ALL_STARTS = 1_000_000;

    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet starts;
    private final WaitingMoves going;
    private final EdgePreimages preimages;
    private final Layers layers;
    private boolean rests;

    /** The layers before this index were passed by an earlier composition, and are not held. */
    private int skipped;

    /** The index of a layer whose moments all come again in later ones, so that each lies on or after a cycle. */
    private int recurring = -1;

    /** {@code going} and {@code preimages} take the moves that continue a wait. */
    WaitLayers(ComposedSets sets, TaskSet starts, WaitingMoves going, EdgePreimages preimages) {
        this(sets, starts, going, preimages, false);
    }

    private WaitLayers(
            ComposedSets sets, TaskSet starts, WaitingMoves going, EdgePreimages preimages, boolean holdsAll) {
        this.sets = sets;
        this.starts = starts;
        this.going = going;
        this.preimages = preimages;
        task = sets.task;
        forest = task.forest;
        layers = new Layers(task);
        try (TaskSet unseen = new TaskSet(task, _ -> Forest.EMPTY);
                Bookmark bookmark = going.open(holdsAll ? "all layers" : "layers", starts)) {
            Bookmark.Place place = holdsAll ? null : bookmark.earlier().orElse(null);
            int anchor = 0;
            if (place != null) {
                place.copyTo(1, unseen, task);
                skipped = place.number(0);
                anchor = place.number(1);
            }
            TaskSet first = place == null
                    ? going.atOnce(starts)
                    : new TaskSet(task, place.sets().getFirst());
            for (boolean goesOn = addUnlessEmpty(first); goesOn; ) {
                TaskSet last = layers.getLast();
                int index = skipped + layers.size() - 1;
                if (!holdsAll) {
                    bookmark.markIfDue(List.of(last, unseen), index, anchor);
                }
                ClaimTurn.payForUnitOfTime(this::close);
                unseen.removeAll(last);
                rests = last.meets(sets.resting());
                if (anchor > 0 && unseen.isEmpty()) {
                    recurring = anchor;
                } else if (index >= Math.max(FIRST_ANCHOR, 2 * anchor)) {
                    anchor = index;
                    task.modes.forEach(mode -> unseen.root(mode).set(last.in(mode)));
                }
                goesOn = !mayLast() && addUnlessEmpty(going.afterOneUnit(last));
            }
        }
    }

    private boolean addUnlessEmpty(TaskSet layer) {
        if (layer.isEmpty()) {
            layer.close();
            return false;
        }
        layers.add(layer);
        return true;
    }

    boolean mayLast() {
        return rests || recurring >= 0;
    }

    long longest() {
        return Math.max(0, skipped + layers.size() - 1);
    }

    /**
     * Returns the moments of one wait that lasts, or else takes the longest time. A trace must get to where it begins. So it first seeks
     * a path to any of the starts that lead to the last layer, and follows the waits of that one.
     */
    TaskSet worst() {
        if (skipped > 0) {
            try (WaitLayers whole = new WaitLayers(sets, starts, going, preimages, true)) {
                return whole.worst();
            }
        }
        try (TaskSet lasting = startsLeadingToEnds();
                TaskSet near = sets.paths.nearestOf(lasting);
                WaitLayers own = new WaitLayers(sets, near, going, preimages, true)) {
            return (own.mayLast() == mayLast() && !near.isEmpty() ? own : this).retraced();
        }
    }

    private TaskSet startsLeadingToEnds() {
        try (TaskSet leading = new TaskSet(task, this::ends)) {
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
            preimages.closeUnderActions(leading, layers.get(0), preimages.states);
            return new TaskSet(task, mode -> forest.intersection(starts.in(mode), leading.in(mode)));
        }
    }

    private int ends(SymbolicConfiguration mode) {
        int last = layers.getLast().in(mode);
        return rests ? forest.intersection(last, sets.resting().in(mode)) : last;
    }

    private TaskSet retraced() {
        TaskSet passed = new TaskSet(task, _ -> Forest.EMPTY);
        WaitRetracer retracer = new WaitRetracer(task, preimages, starts, layers, passed);
        if (recurring >= 0) {
            retracer.retrace(retracer.retraceCycle(recurring), recurring);
        } else {
            try (TaskSet last = new TaskSet(task, this::ends)) {
                retracer.retrace(sets.paths.easiestOf(last), layers.size() - 1);
            }
        }
        return passed;
    }

    @Override
    public void close() {
        layers.close();
    }
}
