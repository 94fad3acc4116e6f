package org.reachline.cluster.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;

/** A user with unfinished jobs. */
final class JobOwner {
    final String name;
    final Deque<ScheduledJob> undriven = new ArrayDeque<>();
    /** Its jobs that may yet prove short, oldest first. */
    final SequencedSet<ScheduledJob> untried = new LinkedHashSet<>();

    int jobs;
    int drivenJobs;
    int parkedJobs;

    /** What the last of its models that was read takes of a heap, or 0. Its next is taken to be alike. */
    long lastModelBytes;
    /** When a job of its own last had one of the {@link HeapTrials}. */
    long lastTrialMillis = Long.MIN_VALUE;

    JobOwner(String name) {
        this.name = name;
    }

    /** Returns the one of its jobs that may pass all others, for a driver and in the {@link ExpressLane}. */
    Optional<ScheduledJob> expressJob() {
        return untried.isEmpty() ? Optional.empty() : Optional.of(untried.getFirst());
    }

    /** Notes that its express job is long. The jobs that it has now are taken to be alike; later ones get their own chance. */
    void closeExpressLane() {
        untried.clear();
    }

    /** Returns how many of its jobs are under way. */
    int startedJobs() {
        return drivenJobs + parkedJobs;
    }
}
