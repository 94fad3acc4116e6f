package org.reachline.cluster.schedule;

import java.util.ArrayDeque;
import java.util.Deque;

/** A user with unfinished jobs. */
final class JobOwner {
    final Deque<ScheduledJob> undriven = new ArrayDeque<>();
    int jobs;
    int drivenJobs;
    int parkedJobs;

    /** Returns how many of its jobs are under way. */
    int startedJobs() {
        return drivenJobs + parkedJobs;
    }
}
