package org.reachline.compose;

import java.util.function.ToIntBiFunction;
import org.reachline.compose.diagram.Forest;

/** The moments that some waits pass. The layer at index k holds those that they reach within k units of time. */
final class WaitCone implements AutoCloseable {
    private final SymbolicTask task;
    private final WaitingMoves going;
    private final TaskSet starts;
    private final Layers layers;

    WaitCone(SymbolicTask task, WaitingMoves going, TaskSet starts) {
        this.task = task;
        this.going = going;
        this.starts = starts;
        layers = new Layers(task);
        layers.add(going.atOnce(starts));
    }

    /** Adds layers until a choice finds some of their moments, and returns those. If there are none, the cone is then whole. */
    TaskSet growUntil(ToIntBiFunction<SymbolicConfiguration, Integer> choice) {
        while (true) {
            TaskSet last = moments();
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
        growUntil((_, _) -> Forest.EMPTY).close();
        return moments();
    }

    TaskSet moments() {
        return layers.getLast();
    }

    int time() {
        return layers.size() - 1;
    }

    /** Adds the moments of a quickest way to one of the cone's to a set. */
    void retrace(Visit end, EdgePreimages preimages, TaskSet passed) {
        new WaitRetracer(task, preimages, starts, layers, passed).retrace(end, layers.firstWith(end, 0));
    }

    @Override
    public void close() {
        layers.close();
    }
}
