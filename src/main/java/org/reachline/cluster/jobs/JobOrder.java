package org.reachline.cluster.jobs;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The order in which jobs are listed. This catalog's own stand as they were submitted, whatever the clocks said, and those
 * of a leftover copy stand among them by their dates. For one thread.
 */
final class JobOrder {
    private static final long RANKS_PER_MILLISECOND = 1_000;

    private final NavigableMap<Long, LedgerEntry> byRank = new TreeMap<>();
    private long latestOwn;

    /** Jobs must come by their {@link JobRecord#sequence}, so that every leader gives them the same ranks. */
    LedgerEntry enter(JobRecord job, boolean merged) {
        long rank = Math.max(job.submittedMillis() * RANKS_PER_MILLISECOND, merged ? 0 : latestOwn);
        while (byRank.containsKey(rank)) {
            rank++;
        }
        latestOwn = merged ? latestOwn : rank;
        LedgerEntry entry = new LedgerEntry(job, rank);
        byRank.put(rank, entry);
        return entry;
    }

    void remove(LedgerEntry entry) {
        byRank.remove(entry.rank());
    }

    Stream<LedgerEntry> newestFirst() {
        return byRank.descendingMap().values().stream();
    }
}
