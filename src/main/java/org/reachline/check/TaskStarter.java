package org.reachline.check;

import java.util.List;
import java.util.function.Function;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.model.task.CheckOptions;

/** Starts the work on a task that a scheduler has given a group. Thread-safe, and never blocks. */
@FunctionalInterface
public interface TaskStarter {
    /**
     * Starts on a task, given by its canonical bytes.
     *
     * @param members the group until the run is resized, this node first
     * @param explorer starts the exploration on the group of that moment; it is called at most once
     */
    TaskRun start(
            byte[] task,
            CheckOptions options,
            RunRole role,
            List<Assignment.Member> members,
            Function<List<Assignment.Member>, Exploration> explorer);
}
