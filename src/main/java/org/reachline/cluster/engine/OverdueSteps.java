package org.reachline.cluster.engine;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Runs a job's steps in their turn, and once the job is at its time limit also on an executor that other jobs do not hold up. Each
 * runs once. Only its own steps can end a job with what it has found. Thread-safe.
 */
final class OverdueSteps implements Executor {
    private final Executor usual;
    private final Executor reserved;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private volatile boolean overdue;

    OverdueSteps(Executor usual, Executor reserved) {
        this.usual = usual;
        this.reserved = reserved;
    }

    @Override
    public void execute(Runnable step) {
        waiting.add(step);
        usual.execute(this::runNext);
        if (overdue) {
            reserved.execute(this::runNext);
        }
    }

    void hurry() {
        overdue = true;
        waiting.forEach(_ -> reserved.execute(this::runNext));
    }

    private void runNext() {
        Runnable step = waiting.poll();
        if (step != null) {
            step.run();
        }
    }
}
