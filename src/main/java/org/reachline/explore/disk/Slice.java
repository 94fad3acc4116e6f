package org.reachline.explore.disk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BatchStore;
import org.reachline.states.graph.Tally;

/** Some of an owner's markings, which are in memory together or not at all. */
final class Slice {
    /** Its place among the owner's slices. */
    final int index;

    /** What its turns have logged, and then the snapshot of the last. */
    final List<BatchStore.Stored> saved = new ArrayList<>();

    /** What has arrived since then, in order. */
    final List<BatchStore.Stored> inbox = new ArrayList<>();

    /** The counts of what is saved. */
    long[] states = {};

    /** Is known once it has been counted, until it changes. */
    @Nullable
    List<Tally> tallies;

    long pendingMarkings;
    long memoryBytes;
    private int logLength;
    private long savedBytes;
    private long inboxBytes;

    Slice(int index) {
        this.index = index;
    }

    /** Returns how many of the saved batches are its log. */
    int logLength() {
        return logLength;
    }

    void receive(BatchStore.Stored batch) {
        inbox.add(batch);
        inboxBytes += batch.bytes();
    }

    /** Takes what a turn made of the saved batches and the first of the inbox. Returns those that are no longer needed. */
    List<BatchStore.Stored> update(List<BatchStore.Stored> logged, List<BatchStore.Stored> snapshot, int fromInbox) {
        List<BatchStore.Stored> replaced = new ArrayList<>();
        for (List<BatchStore.Stored> old :
                List.of(saved.subList(logLength, saved.size()), inbox.subList(0, fromInbox))) {
            replaced.addAll(old);
            old.clear();
        }
        tallies = null;
        saved.addAll(logged);
        logLength = saved.size();
        saved.addAll(snapshot);
        savedBytes = bytesOf(saved);
        inboxBytes = bytesOf(inbox);
        return replaced;
    }

    /** Gives up all its batches, oldest first. */
    List<BatchStore.Stored> empty() {
        states = new long[0];
        pendingMarkings = 0;
        memoryBytes = 0;
        logLength = 0;
        return update(List.of(), List.of(), inbox.size());
    }

    /** Returns 0 if it has nothing to do. */
    long waitingWork() {
        return pendingMarkings + inbox.size();
    }

    /** Returns how much a turn would get done for what it costs to load and save. */
    double urgency() {
        return (inboxBytes + pendingMarkings) / (savedBytes + 1.0);
    }

    private static long bytesOf(List<BatchStore.Stored> batches) {
        return batches.stream().mapToLong(BatchStore.Stored::bytes).sum();
    }
}
