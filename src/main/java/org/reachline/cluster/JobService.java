package org.reachline.cluster;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Result;

/**
 * The cluster's jobs. Thread-safe, linearizable, and the same on every catalog member.
 *
 * <p>Any future may fail with {@link UnavailableException}, and every call is then safe to repeat. A call that names a
 * job may fail with {@link UnknownJobException}.
 */
public interface JobService {
    /**
     * Completes with the job's id once the job is durable. Fails with {@link RefusedException}, or if the submission is
     * malformed with {@link IllegalArgumentException}.
     */
    CompletableFuture<String> submit(Submission submission);

    /** Waits at most this long for the job to end. A result that is not pending is durable and never changes. */
    CompletableFuture<EncodedResult> encodedResult(String job, Duration wait);

    default CompletableFuture<Result> result(String job, Duration wait) {
        return encodedResult(job, wait).thenApply(EncodedResult::decode);
    }

    /** Ends a job, unless it has ended, and completes with its final result. */
    CompletableFuture<EncodedResult> cancel(String job);

    /** Lists jobs. A page holds about a megabyte at most, so it may end before the query's limit. */
    CompletableFuture<JobPage> jobs(JobQuery query);

    /** Returns a job as it was submitted. */
    CompletableFuture<Submission> submission(String job);

    CompletableFuture<ClusterStatus> status();

    /** Returns the leader's metrics in the Prometheus text format. */
    CompletableFuture<String> metrics();
}
