package org.reachline.graph;

import org.reachline.task.Task;

/** How the engine gets from a task's bytes to its graphs, without knowing either format. Thread-safe. */
public interface TaskSource {
    Task decode(byte[] task);

    /** Makes a task's graphs; they may use stored spaces if {@code reuse} is set. */
    StateGraphs graphs(Task task, boolean reuse);
}
