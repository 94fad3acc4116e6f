package org.reachline.check;

import org.reachline.task.CheckOptions;

/** Answers tasks, on this machine or on a cluster. Thread-safe, and never waits for a task or another node. */
@FunctionalInterface
public interface TaskRunner {
    /** Starts on a task, given by its canonical bytes. The run is speculative until it is confirmed. */
    TaskRun start(byte[] task, CheckOptions options);
}
