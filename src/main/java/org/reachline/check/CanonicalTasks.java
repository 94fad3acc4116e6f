package org.reachline.check;

import org.reachline.canonical.CanonicalTask;
import org.reachline.encoding.PackedGraphs;
import org.reachline.graph.StateGraphs;
import org.reachline.graph.TaskSource;
import org.reachline.store.Store;
import org.reachline.task.Task;

/** Gives the explicit engine the packed graphs of canonical tasks, built on the spaces in a store. */
public record CanonicalTasks(Store store) implements TaskSource {
    @Override
    public Task decode(byte[] task) {
        return CanonicalTask.decode(task);
    }

    @Override
    public StateGraphs graphs(Task task, boolean reuse) {
        return new PackedGraphs(task, reuse ? store : Store.NONE);
    }
}
