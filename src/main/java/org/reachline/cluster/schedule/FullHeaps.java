package org.reachline.cluster.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Whose work has lately found one node's Java heap full. The heap is shared, and the error can strike any work, but it keeps striking
 * the owner who fills it.
 */
final class FullHeaps {
    private static final long REMEMBERED_MILLIS = 300_000;

    private final Deque<Incident> incidents = new ArrayDeque<>();
    private final Multiset<String> owners = HashMultiset.create();

    private record Incident(String owner, long atMillis) {}

    void add(ScheduledJob job, long nowMillis) {
        incidents.add(new Incident(ownerOf(job), nowMillis));
        owners.add(ownerOf(job));
        while (nowMillis - incidents.getFirst().atMillis() > REMEMBERED_MILLIS) {
            owners.remove(incidents.removeFirst().owner());
        }
    }

    /** Whether another owner had been struck more often than this job's, as of the last incident. */
    boolean pointAwayFrom(ScheduledJob job) {
        int own = owners.count(ownerOf(job));
        return owners.entrySet().stream().anyMatch(other -> other.getCount() > own);
    }

    private static String ownerOf(ScheduledJob job) {
        return job.entry.job().owner();
    }
}
