package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.KeptShards;

/**
 * One owner's end of its links to the others during one epoch. It numbers the batches that leave, and keeps the latest of them. It outlasts
 * the attempt, so that the next can make up for the batches that a fault has cost. Used by that worker's thread.
 */
final class BatchLinks {
    /** The batches that a node's workers keep to send again take at most one part in so many of its memory. */
    private static final int MEMORY_PER_RESENT_BYTE = 32;

    /**
     * While a silent node holds the polls up, the batches that were to pass through it are missed, and the search goes on until it is given up.
     * So many times as much is then kept, lest their sound senders count as lost.
     */
    private static final int EXCESS_BETWEEN_POLLS = 4;

    /** About what a batch takes on the heap besides its content. */
    private static final int BYTES_PER_BATCH = 64;

    final Inbox inbox;

    /** This owner's index, or {@link Batch#NO_OWNER}. */
    final int self;

    private final long mostBytes;
    private final int[] sent;
    private final int[] forgotten;
    private final Deque<Batch> latest = new ArrayDeque<>();
    private long latestBytes;

    BatchLinks(int owners, int self, long mostBytes) {
        this.self = self;
        this.mostBytes = mostBytes;
        inbox = new Inbox(owners);
        sent = new int[owners];
        forgotten = new int[owners];
    }

    int owners() {
        return sent.length;
    }

    /** Returns a batch as the next one to an owner. */
    Batch address(Batch content, int owner) {
        Batch batch = content.addressed(owner, self, sent[owner]++);
        latest.add(batch);
        latestBytes += BYTES_PER_BATCH + batch.content().length;
        forgetBeyond(EXCESS_BETWEEN_POLLS * mostBytes);
        return batch;
    }

    /** The coordinator has heard from all owners, and polls again. */
    void notePoll() {
        forgetBeyond(mostBytes);
    }

    private void forgetBeyond(long bytes) {
        while (latestBytes > bytes) {
            Batch oldest = latest.remove();
            latestBytes -= BYTES_PER_BATCH + oldest.content().length;
            forgotten[oldest.owner()]++;
        }
    }

    /** Returns the last so many batches to each other owner, as far as it still has them. */
    List<Batch> lastToEach(int count) {
        return latest.stream()
                .filter(batch -> batch.owner() != self && batch.sequence() >= sent[batch.owner()] - count)
                .toList();
    }

    KeptShards.BatchCounts counts() {
        return new KeptShards.BatchCounts(sent.clone(), inbox.received(), forgotten.clone());
    }

    /** Returns how much of what it has sent a worker on a node may keep. */
    static long resendBytes(SearchEnvironment node) {
        return Math.min(
                node.limits().resendBytes(), node.memory().limitBytes() / MEMORY_PER_RESENT_BYTE / node.mostThreads());
    }
}
