package org.reachline.cluster.node;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.cluster.leader.JobListing;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedResult;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.concurrent.ThreadStarter;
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

    /** So many large results may be on their way from the leader at once. */
    private static final int LARGE_RESULTS = 4;

    private static final Duration WAIT_FOR_TURN = Duration.ofSeconds(10);

    private static final Duration LOOK_AT_LEADER = Duration.ofMillis(100);

    /** Outlasts an election, and the moment that a new leader needs before it serves. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

    private final Transport transport;
    private final Supplier<Optional<Peer>> leader;
    private final Predicate<String> catalogIds;
    private final Supplier<List<Peer>> members;
    private final Supplier<Duration> slack;
    private final Semaphore largeResults;

    /** Runs from the first of the latest calls that have all found no leader. */
    private final AtomicReference<@Nullable Stopwatch> leaderless;

    private final UnaryOperator<ClientRequest> asCaller;

    RemoteJobService(
            Transport transport,
            Supplier<Optional<Peer>> leader,
            Predicate<String> catalogIds,
            Supplier<List<Peer>> members,
            Supplier<Duration> slack) {
        this(
                transport,
                leader,
                catalogIds,
                members,
                slack,
                new Semaphore(LARGE_RESULTS, true),
                new AtomicReference<>(),
                UnaryOperator.identity());
    }

    private RemoteJobService(
            Transport transport,
            Supplier<Optional<Peer>> leader,
            Predicate<String> catalogIds,
            Supplier<List<Peer>> members,
            Supplier<Duration> slack,
            Semaphore largeResults,
            AtomicReference<@Nullable Stopwatch> leaderless,
            UnaryOperator<ClientRequest> asCaller) {
        this.transport = transport;
        this.leader = leader;
        this.catalogIds = catalogIds;
        this.members = members;
        this.slack = slack;
        this.largeResults = largeResults;
        this.leaderless = leaderless;
        this.asCaller = asCaller;
    }

    @Override
    public boolean isOfCatalog(String id) {
        return catalogIds.test(id);
    }

    @Override
    public Optional<Members> members() {
        return Optional.of(new Members(transport.self(), members.get()));
    }

    @Override
    public JobService withToken(String digest) {
        return new RemoteJobService(
                transport,
                leader,
                catalogIds,
                members,
                slack,
                largeResults,
                leaderless,
                request -> new ClientRequest.WithToken(digest, request));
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
        return callForResults(new ClientRequest.GetUpdates(jobs, now.toMillis(), withProgress), now, JobUpdates.class);
    }

    @Override
    public CompletableFuture<EncodedResult> encodedResult(String job, Duration wait) {
        CompletableFuture<EncodedResult> result = new CompletableFuture<>();
        awaitResult(job, wait, result);
        return result;
    }

    private void awaitResult(String job, Duration wait, CompletableFuture<EncodedResult> result) {
        Duration now = Collections.min(List.of(wait, LONGEST_WAIT));
        var _ = callForResults(
                        new ClientRequest.GetResult(job, now.toMillis()), now, ClientRequest.GetResult.Answer.class)
                .thenAccept(answer -> {
                    if (answer.ended() || now.equals(wait)) {
                        result.complete(new PackedResult(answer.result()));
                    } else if (!result.isCancelled()) {
                        awaitResult(job, wait.minus(now), result);
                    }
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    @Override
    public CompletableFuture<EncodedResult> otherResult(String job, int number) {
        return callForResults(new ClientRequest.GetOtherResult(job, number), Duration.ZERO, Packed.class)
                .thenApply(PackedResult::new);
    }

    @Override
    public CompletableFuture<EncodedResult> cancel(String job, @Nullable String holder) {
        return callForResults(new ClientRequest.Cancel(job, holder), Duration.ZERO, Packed.class)
                .thenApply(PackedResult::new);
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
    public CompletableFuture<Boolean> drain(String name) {
        return call(new ClientRequest.GetNodeToDrain(name), ClientRequestHandler.NodeToDrain.class)
                .thenCompose(node -> {
                    return sendTo(node.peer(), "the node", new ClientRequest.Drain(), Duration.ZERO)
                            .thenApply(response -> response.value(Boolean.class))
                            .thenApply(empty -> empty && node.isReleased());
                });
    }

    @Override
    public CompletableFuture<String> metrics() {
        return call(new ClientRequest.GetMetrics(), String.class);
    }

    @Override
    public CompletableFuture<Instant> addToken(String owner, String digest, Duration lifetime) {
        return call(new ClientRequest.AddToken(owner, digest, lifetime.toMillis()), Long.class)
                .thenApply(Instant::ofEpochMilli);
    }

    @Override
    public CompletableFuture<Boolean> revokeTokens(String owner, String request) {
        return call(new ClientRequest.RevokeTokens(owner, request), Boolean.class);
    }

    @Override
    public CompletableFuture<Boolean> admitsToken(String digest) {
        return call(new ClientRequest.AdmitToken(digest), Boolean.class);
    }

    CompletableFuture<Boolean> ready(boolean asMember) {
        return call(new ClientRequest.IsReady(asMember), Boolean.class);
    }

    private <T> CompletableFuture<T> call(ClientRequest request, Class<T> type) {
        return send(asCaller.apply(request), Duration.ZERO, response -> response.value(type));
    }

    /** Any number of clients may wait for results, whose sizes nobody knows yet. So a large one is asked for again, in its turn. */
    private <T> CompletableFuture<T> callForResults(ClientRequest request, Duration wait, Class<T> type) {
        ClientRequest call = asCaller.apply(request);
        return send(new ClientRequest.IfSmall(call), wait, response -> response)
                .thenCompose(first -> first.kind() == Response.Kind.HELD_BACK
                        ? CompletableFuture.supplyAsync(
                                () -> sendInTurn(call, wait).orElse(first), ThreadStarter::startVirtual)
                        : CompletableFuture.completedFuture(first))
                .thenApply(response -> response.value(type));
    }

    private Optional<Response> sendInTurn(ClientRequest request, Duration wait) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(largeResults, WAIT_FOR_TURN)) {
            return Optional.empty();
        }
        try {
            return send(request, wait, Optional::of).join();
        } finally {
            largeResults.release();
        }
    }

    private <T> CompletableFuture<T> send(ClientRequest request, Duration wait, Function<Response, T> decoder) {
        return askLeader(request, wait, Stopwatch.createUnstarted()).thenApplyAsync(decoder, DECODERS);
    }

    /**
     * Holds a call through a change of leader, since no other member could serve it sooner. Every request is safe to repeat.
     *
     * @param held runs from when the call first found no leader that serves
     */
    private CompletableFuture<Response> askLeader(ClientRequest request, Duration wait, Stopwatch held) {
        Optional<Peer> to = leader.get();
        if (to.isEmpty()) {
            // Where no leader has come for long, this member may be cut off, and the client should try the next at
            // once.
            return leaderless
                                    .updateAndGet(since -> since == null ? Stopwatch.createStarted() : since)
                                    .elapsed()
                                    .compareTo(LONGEST_HOLD)
                            < 0
                    ? askAgain(request, wait, held)
                    : CompletableFuture.failedFuture(new UnavailableException(
                            "the catalog has no leader; a majority of its members must be up"));
        }
        leaderless.set(null);
        CompletableFuture<Response> reply = sendTo(to.get(), "the leader", request, wait);
        // A leader that stands still keeps its links open.
        CompletableFuture<Boolean> replaced = reply.handle((_, _) -> false);
        noteReplacement(to.get(), replaced);
        return replaced.thenCompose(again -> again
                ? askLeader(request, wait, held)
                : reply.thenCompose(response -> response.kind() == Response.Kind.NOT_LEADING
                                && held.elapsed().compareTo(LONGEST_HOLD) < 0
                        ? askAgain(request, wait, held)
                        : reply));
    }

    private CompletableFuture<Response> askAgain(ClientRequest request, Duration wait, Stopwatch held) {
        if (!held.isRunning()) {
            held.start();
        }
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(again -> askLeader(again, wait, held), ThreadPools.delaying(LOOK_AT_LEADER));
    }

    private void noteReplacement(Peer asked, CompletableFuture<Boolean> replaced) {
        ThreadPools.delaying(LOOK_AT_LEADER).execute(() -> {
            if (replaced.isDone()) {
                return;
            }
            if (leader.get().filter(now -> !now.name().equals(asked.name())).isPresent()) {
                replaced.complete(true);
            } else {
                noteReplacement(asked, replaced);
            }
        });
    }

    private CompletableFuture<Response> sendTo(Peer to, String role, ClientRequest request, Duration wait) {
        return transport
                .call(
                        to,
                        Topic.SCHEDULE,
                        Cbor.write(request),
                        wait.plus(RequestServer.TIME_LIMIT).plus(slack.get()))
                .exceptionally(_ -> {
                    throw new UnavailableException(role + " " + to.name() + " does not answer");
                })
                .thenApplyAsync(bytes -> Cbor.read(bytes, Response.class), DECODERS);
    }
}
