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
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.concurrent.Completions;

/**
 * One request to one member. It may take as long as its bytes need on a slow link, provided that the member shows that
 * it is alive by answering small requests meanwhile. One thread uses it.
 */
final class MemberCall {
    private static final Duration BETWEEN_PROBES = Duration.ofSeconds(1);

    /** With the rate below, this ends a connection that is lost although its member lives. */
    private static final Duration LONGEST_WITHOUT_BYTES = Duration.ofSeconds(30);

    private static final int LEAST_BYTES_A_SECOND = 1 << 10;

    private final HttpClient http;
    private final HttpRequest request;
    private final ByteArrayOutputStream received = new ByteArrayOutputStream();

    MemberCall(HttpClient http, HttpRequest request) {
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
            for (Duration pause = wait.plus(BETWEEN_PROBES);
                    !Completions.endsWithin(reply, pause);
                    pause = BETWEEN_PROBES) {
                Duration limit = wait.plus(LONGEST_WITHOUT_BYTES)
                        .plusSeconds((sentBytes + received.size()) / LEAST_BYTES_A_SECOND);
                if (watch.elapsed().compareTo(limit) > 0 || !showsLife(reply, probeTimeout)) {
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

    private boolean showsLife(CompletableFuture<?> reply, Duration timeout) {
        int receivedBefore = received.size();
        CompletableFuture<HttpResponse<Void>> probe = http.sendAsync(
                HttpRequest.newBuilder(request, (name, _) -> !name.equals(Header.CONTENT_TYPE))
                        .uri(request.uri().resolve(ApiRoutes.ALIVE))
                        .GET()
                        .build(),
                HttpResponse.BodyHandlers.discarding());
        try {
            boolean answered = Completions.endsWithin(CompletableFuture.anyOf(reply, probe), timeout)
                    && probe.state() == Future.State.SUCCESS
                    && !Failover.isProxyFailure(probe.resultNow().statusCode());
            return reply.isDone() || answered || received.size() > receivedBefore;
        } finally {
            probe.cancel(true);
        }
    }
}
