package org.reachline.cluster.node;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.platform.store.Cbor;

/**
 * Takes requests from the transport to this node's roles. Thread-safe. Every request is answered within a time limit.
 */
final class RequestServer {
    /** How long the leader has for a request, beyond the wait that it asks for, and the {@linkplain Catalog#slack slack} of slow disks. */
    static final Duration TIME_LIMIT = Duration.ofSeconds(5);

    private static final int MOST_OPEN_REQUESTS = 20_000;

    private final EventLoop loop;
    private final Roles roles;
    private final BooleanSupplier catalogReady;
    private final Supplier<Duration> slack;
    private final AtomicInteger open = new AtomicInteger();

    RequestServer(EventLoop loop, Roles roles, BooleanSupplier catalogReady, Supplier<Duration> slack) {
        this.slack = slack;
        this.loop = loop;
        this.roles = roles;
        this.catalogReady = catalogReady;
    }

    CompletableFuture<byte[]> serve(byte[] payload) {
        boolean overloaded = open.incrementAndGet() > MOST_OPEN_REQUESTS || loop.overloaded();
        CompletableFuture<Response> value = overloaded
                ? CompletableFuture.failedFuture(new UnavailableException("the leader is overloaded"))
                : CompletableFuture.completedFuture(payload)
                        .thenComposeAsync(bytes -> respond(Cbor.readMessage(bytes, ClientRequest.class)), loop);
        return value.exceptionally(Response::ofFailure).thenApply(response -> {
            open.decrementAndGet();
            return Cbor.write(response);
        });
    }

    private CompletableFuture<Response> respond(ClientRequest request) {
        CompletableFuture<Response> response = answer(request).thenApply(Response::of);
        return request instanceof ClientRequest.IfSmall ? response.thenApply(Response::heldBackIfLarge) : response;
    }

    private CompletableFuture<?> answer(ClientRequest request) {
        return switch (request) {
            case ClientRequest.IfSmall(ClientRequest inner) -> answer(inner);
            case ClientRequest.WithToken(String digest, ClientRequest inner) ->
                term().leader().tokens().ifAdmitted(digest, () -> answer(inner));
            case ClientRequest.Submit(JobSpec job) -> atDesk(desk -> desk.submit(job));
            case ClientRequest.GetResult(String job, long waitMillis) ->
                term().leader()
                        .desk()
                        .anyEnded(List.of(job))
                        .completeOnTimeout(null, waitMillis, TimeUnit.MILLISECONDS)
                        .thenComposeAsync(_ -> atDesk(desk -> resultOf(job, desk)), loop);
            case ClientRequest.GetUpdates(List<String> jobs, long waitMillis, boolean withProgress) ->
                term().leader()
                        .desk()
                        .anyEnded(jobs)
                        .completeOnTimeout(null, waitMillis, TimeUnit.MILLISECONDS)
                        .thenComposeAsync(_ -> atDesk(desk -> desk.updates(jobs, withProgress)), loop);
            case ClientRequest.GetOtherResult(String job, int number) -> atDesk(desk -> desk.otherResult(job, number));
            case ClientRequest.Cancel cancel -> atDesk(desk -> desk.cancel(cancel.job(), cancel.holder()));
            case ClientRequest.ListJobs(JobQuery query) -> atDesk(desk -> desk.jobs(query));
            case ClientRequest.GetSpec(String job) -> atDesk(desk -> desk.spec(job));
            case ClientRequest.AddToken(String owner, String digest, long lifetimeMillis) ->
                inTime(term().leader()
                        .tokens()
                        .addToken(owner, digest, Duration.ofMillis(lifetimeMillis))
                        .thenApply(Instant::toEpochMilli));
            case ClientRequest.RevokeTokens(String owner, String key) ->
                inTime(term().leader().tokens().revokeTokens(owner, key));
            case ClientRequest.AdmitToken(String digest) ->
                inTime(term().leader().tokens().admitsToken(digest));
            case ClientRequest.GetStatus _ -> atDesk(ClientRequestHandler::status);
            case ClientRequest.GetNodeToDrain(String name) -> atDesk(desk -> desk.nodeToDrain(name));
            case ClientRequest.GetMetrics _ ->
                CompletableFuture.completedFuture(term().meters().scrape());
            case ClientRequest.Drain _ -> CompletableFuture.completedFuture(roles.drain());
            case ClientRequest.IsReady(boolean asMember) -> CompletableFuture.completedFuture(isReady(asMember));
        };
    }

    private static CompletableFuture<ClientRequest.GetResult.Answer> resultOf(String job, ClientRequestHandler desk) {
        boolean ended = desk.hasEnded(job);
        return desk.result(job).thenApply(result -> new ClientRequest.GetResult.Answer(result, ended));
    }

    private boolean isReady(boolean asMember) {
        Optional<String> misfit = roles.misfit();
        if (misfit.isPresent()) {
            throw new RefusedException(misfit.get());
        }
        return roles.leader().isPresent() && (!asMember || catalogReady.getAsBoolean());
    }

    private <T> CompletableFuture<T> atDesk(Function<ClientRequestHandler, CompletableFuture<T>> call) {
        return inTime(call.apply(term().leader().desk()));
    }

    private <T> CompletableFuture<T> inTime(CompletableFuture<T> answer) {
        return within(TIME_LIMIT.plus(slack.get()), answer);
    }

    /** The limit is on a copy, since a stage that has timed out skips its work, such as starting a job that was stored late. */
    static <T> CompletableFuture<T> within(Duration limit, CompletableFuture<T> answer) {
        return answer.copy().orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS);
    }

    private Roles.Term term() {
        return roles.term().orElseThrow(Response.NotLeadingException::new);
    }
}
