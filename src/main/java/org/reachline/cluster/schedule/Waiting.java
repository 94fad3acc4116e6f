package org.reachline.cluster.schedule;

import java.util.LinkedHashMap;
import java.util.Map;

/** The runs that have no attempt: those in the queue, and those that pause before they rejoin it. */
final class Waiting {
    private final FairQueue queue = new FairQueue();
    private final FairQueue promising = new FairQueue();
    private final Map<Run, Long> pausedUntil = new LinkedHashMap<>();

    FairQueue queue() {
        return queue;
    }

    /** Returns the part of the queue that is worth a trial. */
    FairQueue promising() {
        return promising;
    }

    void add(Run run) {
        queue.add(run);
        if (run.promising()) {
            promising.add(run);
        }
    }

    void pause(Run run, long untilMillis) {
        remove(run);
        pausedUntil.put(run, untilMillis);
    }

    void remove(Run run) {
        dequeue(run);
        pausedUntil.remove(run);
    }

    /** Makes a change to a run that may move it in the queue. */
    void change(Run run, Runnable change) {
        boolean queued = dequeue(run);
        change.run();
        if (queued) {
            add(run);
        }
    }

    /** Queues the runs whose pause is over. */
    void wake(long nowMillis) {
        pausedUntil.entrySet().removeIf(pause -> {
            boolean over = pause.getValue() <= nowMillis;
            if (over) {
                add(pause.getKey());
            }
            return over;
        });
    }

    int size() {
        return queue.size() + pausedUntil.size();
    }

    private boolean dequeue(Run run) {
        promising.remove(run);
        return queue.remove(run);
    }
}
