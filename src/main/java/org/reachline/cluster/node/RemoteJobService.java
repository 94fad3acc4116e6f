package org.reachline.cluster.node;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.leader.JobListing;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedResult;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/**
 * Passes each call to the leader, which may be this node. It does the packing and unpacking, so that the leader's
 * thread does not.
 */
final class RemoteJobService implements JobService {
    /** Bounds the time that a call can lose on a leader that has stopped. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(4);

    /** The common pool may have one thread, on which a large answer would delay all the small ones. */
    private static final Executor DECODERS = ThreadPools.queueing("answer-", 8);

    private final Transport transport;
    private final Supplier<Optional<Peer>> leader;

    RemoteJobService(Transport transport, Supplier<Optional<Peer>> leader) {
        this.transport = transport;
        this.leader = leader;
    }

    @Override
    public CompletableFuture<String> submit(JobSpec job) {
        try {
            job.requireValid();
        } catch (TooLargeException | IllegalArgumentException objection) {
            return CompletableFuture.failedFuture(objection);
        }
        return call(new ClientRequest.Submit(job), String.class);
    }

    @Override
    public CompletableFuture<JobUpdates> updates(List<String> jobs, Duration wait, boolean withProgress) {
        Duration now = Collections.min(List.of(wait, LONGEST_WAIT));
        return call(new ClientRequest.GetUpdates(jobs, now.toMillis(), withProgress), now, JobUpdates.class);
    }

    @Override
    public CompletableFuture<EncodedResult> encodedResult(String job, Duration wait) {
        Duration now = Collections.min(List.of(wait, LONGEST_WAIT));
        return call(new ClientRequest.GetResult(job, now.toMillis()), now, ClientRequest.GetResult.Answer.class)
                .thenCompose(answer -> answer.ended() || now.equals(wait)
                        ? CompletableFuture.<EncodedResult>completedFuture(new PackedResult(answer.result()))
                        : encodedResult(job, wait.minus(now)));
    }

    @Override
    public CompletableFuture<EncodedResult> otherResult(String job, int number) {
        return call(new ClientRequest.GetOtherResult(job, number), Packed.class).thenApply(PackedResult::new);
    }

    @Override
    public CompletableFuture<EncodedResult> cancel(String job, @Nullable String holder) {
        return call(new ClientRequest.Cancel(job, holder), Packed.class).thenApply(PackedResult::new);
    }

    @Override
    public CompletableFuture<JobPage> jobs(JobQuery query) {
        return call(new ClientRequest.ListJobs(query), JobListing.class).thenApply(JobListing::page);
    }

    @Override
    public CompletableFuture<JobSpec> spec(String job) {
        return call(new ClientRequest.GetSpec(job), JobSpec.class);
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return call(new ClientRequest.GetStatus(), ClusterStatus.class);
    }

    @Override
    public CompletableFuture<String> metrics() {
        return call(new ClientRequest.GetMetrics(), String.class);
    }

    @Override
    public CompletableFuture<Void> addToken(String owner, String digest) {
        return call(new ClientRequest.AddToken(owner, digest), Boolean.class).thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Boolean> revokeTokens(String owner) {
        return call(new ClientRequest.RevokeTokens(owner), Boolean.class);
    }

    @Override
    public CompletableFuture<Boolean> admitsToken(String digest) {
        return call(new ClientRequest.AdmitToken(digest), Boolean.class);
    }

    CompletableFuture<Boolean> ready(boolean asMember) {
        return call(new ClientRequest.IsReady(asMember), Boolean.class);
    }

    private <T> CompletableFuture<T> call(ClientRequest request, Class<T> type) {
        return call(request, Duration.ZERO, type);
    }

    private <T> CompletableFuture<T> call(ClientRequest request, Duration wait, Class<T> type) {
        Optional<Peer> to = leader.get();
        if (to.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("the catalog has no leader; a majority of its members must be up"));
        }
        return transport
                .call(to.get(), Topic.SCHEDULE, Cbor.write(request), wait.plus(RequestServer.TIME_LIMIT))
                .exceptionally(_ -> {
                    throw new UnavailableException("the leader " + to.get().name() + " does not answer");
                })
                .thenApplyAsync(bytes -> Cbor.read(bytes, Response.class).value(type), DECODERS);
    }
}
