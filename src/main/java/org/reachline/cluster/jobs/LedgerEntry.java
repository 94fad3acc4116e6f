package org.reachline.cluster.jobs;

import java.util.concurrent.CompletableFuture;

/** One job, and how far its writes have come. One thread uses it. */
public final class LedgerEntry {
    private final JobRecord job;
    private final CompletableFuture<Void> accepted = new CompletableFuture<>();
    private final CompletableFuture<EndRecord.Brief> ended = new CompletableFuture<>();
    private final long rank;
    private boolean ending;

    public LedgerEntry(JobRecord job) {
        this(job, job.sequence());
    }

    LedgerEntry(JobRecord job, long rank) {
        this.job = job;
        this.rank = rank;
    }

    /** Returns its place in the list of jobs. A newer job has a higher one. */
    public long rank() {
        return rank;
    }

    public JobRecord job() {
        return job;
    }

    /** Completes when the job is durable. */
    public CompletableFuture<Void> accepted() {
        return accepted;
    }

    /** Completes when its result is durable. */
    public CompletableFuture<EndRecord.Brief> ended() {
        return ended;
    }

    /** Returns true only to the first caller, whose result is the job's. */
    boolean claimEnding() {
        boolean first = !ending;
        ending = true;
        return first;
    }

    /** Tells whether it has a result that is not durable yet. */
    boolean isEnding() {
        return ending && !ended.isDone();
    }
}
