package org.reachline.shard.spill;

import java.util.ArrayList;
import java.util.List;

/** Some of an owner's shards, which are in memory together or not at all. */
final class Slice {
    /** Its place among the owners of the map that tables in memory are given. */
    final int index;

    /** What its last turn left. */
    List<BatchStore.Stored> saved = List.of();

    /** What has arrived since then, in order. */
    final List<BatchStore.Stored> inbox = new ArrayList<>();

    /** The counts of what is saved. */
    long[] states = {};

    long pendingMarkings;
    long memoryBytes;
    private long savedBytes;
    private long inboxBytes;

    Slice(int index) {
        this.index = index;
    }

    void receive(BatchStore.Stored batch) {
        inbox.add(batch);
        inboxBytes += batch.bytes();
    }

    /** Takes the batches that replace the saved ones and the first of the inbox, and returns those that they replace. */
    List<BatchStore.Stored> replace(List<BatchStore.Stored> batches, int fromInbox) {
        List<BatchStore.Stored> replaced = new ArrayList<>(saved);
        replaced.addAll(inbox.subList(0, fromInbox));
        inbox.subList(0, fromInbox).clear();
        saved = batches;
        savedBytes = bytesOf(saved);
        inboxBytes = bytesOf(inbox);
        return replaced;
    }

    /** Gives up all its batches, oldest first. */
    List<BatchStore.Stored> empty() {
        states = new long[0];
        pendingMarkings = 0;
        memoryBytes = 0;
        return replace(List.of(), inbox.size());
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
