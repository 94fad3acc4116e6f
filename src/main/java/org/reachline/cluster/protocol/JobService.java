package org.reachline.cluster.protocol;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.platform.transport.Peer;

/**
 * The cluster's jobs, and who may use them. Thread-safe, linearizable, and the same on every catalog member.
 *
 * <p>Any future may fail with {@link UnavailableException}, and every call is then safe to repeat. A call that names a
 * job may fail with {@link UnknownJobException}.
 */
public interface JobService extends TokenService {
    /** Returns this service for a token's holder. A call that reaches the leader after the token has ended fails with {@link EndedTokenException}. */
    JobService withToken(String digest);

    /** The node that answers, and the catalog's members as it knows them. */
    record Members(Peer self, List<Peer> members) {}

    /** Is quick, and needs no leader. */
    default Optional<Members> members() {
        return Optional.empty();
    }

    /** Tells whether these are the jobs of the catalog with an id, or of one that replaces it. Is quick. */
    default boolean isOfCatalog(String id) {
        return id.isEmpty();
    }

    /**
     * Completes with the job's id once the job is durable. Fails with {@link RefusedException}, or if the submission is
     * malformed with {@link IllegalArgumentException}. If it leaves out a part of its files that the catalog does not
     * hold, it fails with {@link MissingPartsException}.
     */
    CompletableFuture<String> submit(JobSpec job);

    default CompletableFuture<String> submit(Submission submission) {
        return submit(JobSpec.of(submission));
    }

    /** Waits at most this long, and at most a few seconds, until one of these jobs has ended or is not known. */
    CompletableFuture<JobUpdates> updates(List<String> jobs, Duration wait, boolean withProgress);

    /** Waits at most this long for the job to end. A result that is not pending is durable and never changes. To cancel the future ends the wait. */
    CompletableFuture<EncodedResult> encodedResult(String job, Duration wait);

    /** Returns the result of one of a job's other endings, counted from 1, or fails with {@link ConflictException}. */
    CompletableFuture<EncodedResult> otherResult(String job, int number);

    /**
     * Ends a job, unless it has ended, and completes with its final result.
     *
     * @param holder the name in the request's token, or null for the operator. Another's job fails with {@link
     *     ForbiddenException}.
     */
    CompletableFuture<EncodedResult> cancel(String job, @Nullable String holder);

    /** Lists jobs. A page holds about a megabyte at most, so it may end before the query's limit. */
    CompletableFuture<JobPage> jobs(JobQuery query);

    /** Returns a job as it was submitted. */
    CompletableFuture<JobSpec> spec(String job);

    CompletableFuture<ClusterStatus> status();

    /**
     * Has a node give its work and its files to others, and take no more until it is started again. Completes with whether that is done, or
     * fails with {@link ConflictException} if no such node is up.
     */
    CompletableFuture<Boolean> drain(String node);

    /** Returns the leader's metrics in the Prometheus text format. */
    CompletableFuture<String> metrics();
}
