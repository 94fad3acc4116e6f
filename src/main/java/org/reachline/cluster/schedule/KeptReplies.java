package org.reachline.cluster.schedule;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Optional;
import org.reachline.cluster.protocol.LeaderOrder;

/**
 * What unfinished jobs have been told, so that a job's next driver loses nothing. Past a limit no more is kept, and a task
 * that is asked for again is answered again, unless the catalog has its answer.
 */
final class KeptReplies {
    private static final long MOST_BYTES = 32 << 20;
    private static final int OVERHEAD_BYTES = 256;

    private final Table<ScheduledJob, String, LeaderOrder.Reply> replies = HashBasedTable.create();
    private long bytes;

    Optional<LeaderOrder.Reply> find(ScheduledJob job, String run) {
        return Optional.ofNullable(replies.get(job, run));
    }

    void keep(ScheduledJob job, LeaderOrder.Reply reply) {
        if (bytes + bytesOf(reply) <= MOST_BYTES && !replies.contains(job, reply.run())) {
            bytes += bytesOf(reply);
            replies.put(job, reply.run(), reply);
        }
    }

    /** Whether a job that loses its driver can be expected to lose no answer. */
    boolean hasRoom() {
        return bytes < MOST_BYTES / 2;
    }

    void forget(ScheduledJob job) {
        bytes -= replies.row(job).values().stream()
                .mapToLong(KeptReplies::bytesOf)
                .sum();
        replies.rowMap().remove(job);
    }

    private static long bytesOf(LeaderOrder.Reply reply) {
        return (long) OVERHEAD_BYTES + reply.cargoBytes();
    }
}
