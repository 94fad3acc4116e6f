package org.reachline.compose;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import java.util.function.ToIntBiFunction;
import org.reachline.compose.diagram.Forest;

/** The moments that some waits pass. The layer at index k holds those that they reach within k units of time. */
final class WaitCone implements AutoCloseable {
    private final SymbolicTask task;
    private final WaitingMoves going;
    private final TaskSet starts;
    private Layers layers;

    /** The layers before this index were passed by an earlier composition, and are not held. */
    private int skipped;

    WaitCone(SymbolicTask task, WaitingMoves going, TaskSet starts) {
        this.task = task;
        this.going = going;
        this.starts = starts;
        layers = new Layers(task);
    }

    /**
     * Adds layers until a choice finds some of their moments, and returns those. If there are none, the cone is then whole. It is called once, and first.
     *
     * @param kind tells, with the sets that it {@code reads}, what the choice is
     */
    TaskSet growUntil(String kind, ToIntBiFunction<SymbolicConfiguration, Integer> choice, TaskSet... reads) {
        try (Bookmark bookmark = going.open("cone until " + kind, starts, reads)) {
            skipped = bookmark.earlier().map(place -> place.number(0)).orElse(0);
            layers.add(bookmark.earlier()
                    .map(place -> new TaskSet(task, place.sets().getFirst()))
                    .orElseGet(() -> going.atOnce(starts)));
            return growUntil(choice, bookmark);
        }
    }

    private TaskSet growUntil(ToIntBiFunction<SymbolicConfiguration, Integer> choice, Bookmark bookmark) {
        while (true) {
            TaskSet last = moments();
            bookmark.markIfDue(List.of(last), time());
            TaskSet found = new TaskSet(
                    task,
                    mode -> last.in(mode) == Forest.EMPTY ? Forest.EMPTY : choice.applyAsInt(mode, last.in(mode)));
            if (!found.isEmpty() || !grow()) {
                return found;
            }
            found.close();
        }
    }

    /** Returns false if the cone is whole. */
    private boolean grow() {
        TaskSet last = moments();
        try (TaskSet later = going.afterOneUnit(last)) {
            if (last.containsAll(later)) {
                return false;
            }
            layers.add(new TaskSet(task, mode -> task.forest.union(last.in(mode), later.in(mode))));
            return true;
        }
    }

    TaskSet whole() {
        growUntil("whole", (_, _) -> Forest.EMPTY).close();
        return moments();
    }

    TaskSet moments() {
        return layers.getLast();
    }

    int time() {
        return skipped + layers.size() - 1;
    }

    /** Adds the moments of a quickest way to one of the cone's to a set. */
    void retrace(Visit end, EdgePreimages preimages, TaskSet passed) {
        if (skipped > 0) {
            growAnew();
        }
        new WaitRetracer(task, preimages, starts, layers, passed).retrace(end, layers.firstWith(end, 0));
    }

    private void growAnew() {
        int time = time();
        layers.close();
        layers = new Layers(task);
        skipped = 0;
        layers.add(going.atOnce(starts));
        while (time() < time) {
            checkState(grow(), "a saved cone has too many layers");
        }
    }

    @Override
    public void close() {
        layers.close();
    }
}
