package org.reachline.cluster.web;

import com.google.common.base.Stopwatch;
import io.javalin.http.Header;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.concurrent.Completions;

/**
 * One request to one member. It may take as long as its bytes need on a slow link, provided that the member shows that
 * it is alive by answering small requests meanwhile. A small call is given up sooner if another member answers a later one first. One thread uses it.
 */
final class MemberCall {
    private static final Duration BETWEEN_PROBES = Duration.ofSeconds(1);

    /** With the rate below, this ends a connection that is lost although its member lives. */
    private static final Duration LONGEST_WITHOUT_BYTES = Duration.ofSeconds(30);

    private static final int LEAST_BYTES_A_SECOND = 1 << 10;

    /** A member that has let a small request wait so long is compared with another. */
    private static final Duration LATE = Duration.ofMillis(300);

    /** A larger request is not given up for a member that is only quicker, since it would have to be sent again. */
    private static final int MOST_BYTES_TO_RESEND = 256 << 10;

    private final HttpClient http;
    private final HttpRequest request;
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();

    /** Tells whether there is a member that could take this call instead, and answers a small request. */
    private final Supplier<CompletableFuture<Boolean>> isOtherAlive;

    MemberCall(HttpClient http, HttpRequest request, Supplier<CompletableFuture<Boolean>> isOtherAlive) {
        this.isOtherAlive = isOtherAlive;
        this.http = http;
        this.request = request;
    }

    /**
     * Sends the request and returns the reply.
     *
     * @param wait is how long the server is asked to hold the request
     * @param probeTimeout is how long a living member may take over a small request
     */
    HttpResponse<byte[]> complete(Duration wait, Duration probeTimeout) throws IOException, TimeoutException {
        long sentBytes = request.bodyPublisher()
                .map(HttpRequest.BodyPublisher::contentLength)
                .orElse(0L);
        Stopwatch watch = AwakeClock.startWatch();
        CompletableFuture<HttpResponse<byte[]>> reply = http.sendAsync(
                request,
                _ -> HttpResponse.BodySubscribers.mapping(
                        HttpResponse.BodySubscribers.ofByteArrayConsumer(
                                bytes -> bytes.ifPresent(received::writeBytes)),
                        _ -> received.toByteArray()));
        try {
            for (Duration pause = LATE; !Completions.endsWithin(reply, pause); pause = BETWEEN_PROBES) {
                Duration limit = wait.plus(LONGEST_WITHOUT_BYTES)
                        .plusSeconds((sentBytes + received.size()) / LEAST_BYTES_A_SECOND);
                if (watch.elapsed().compareTo(limit) > 0
                        || !showsLife(reply, probeTimeout, sentBytes <= MOST_BYTES_TO_RESEND)) {
                    throw new TimeoutException();
                }
            }
            return reply.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            reply.cancel(true);
        }
    }

    /** Completes with whether the member that a request is for answers a small one. */
    static CompletableFuture<Boolean> probe(HttpClient http, HttpRequest request) {
        CompletableFuture<HttpResponse<Void>> sent = http.sendAsync(
                HttpRequest.newBuilder(request, (name, _) -> !name.equals(Header.CONTENT_TYPE))
                        .uri(request.uri().resolve(ApiRoutes.ALIVE))
                        .GET()
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        // Cancelling a stage of this client's future ends the request.
        return sent.handle((response, failure) -> failure == null && !Failover.isProxyFailure(response.statusCode()));
    }

    private boolean showsLife(CompletableFuture<?> reply, Duration timeout, boolean mayGiveWay) {
        int receivedBefore = received.size();
        CompletableFuture<Boolean> probe = probe(http, request);
        CompletableFuture<Boolean> other = new CompletableFuture<>();
        try {
            CompletableFuture<?> sign = CompletableFuture.anyOf(reply, probe);
            if (!Completions.endsWithin(sign, LATE)) {
                other = mayGiveWay ? isOtherAlive.get() : other;
                CompletableFuture<?> overtaken = other.thenCompose(
                        alive -> alive ? CompletableFuture.completedFuture(true) : new CompletableFuture<>());
                var _ = Completions.endsWithin(CompletableFuture.anyOf(sign, overtaken), timeout.minus(LATE));
            }
            return reply.isDone() || probe.getNow(false) || received.size() > receivedBefore;
        } finally {
            probe.cancel(true);
            other.cancel(true);
        }
    }
}
