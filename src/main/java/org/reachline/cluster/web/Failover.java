package org.reachline.cluster.web;

import com.google.common.base.Joiner;
import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.LostReplyException;
import org.reachline.cluster.UnavailableException;
import org.reachline.platform.transport.Peer;

/**
 * Repeats a request on one catalog member after another until one serves it, so every request must be safe to repeat.
 * A member that is dead, silent or cut off from the leader is passed over, and is asked last from then on. Thread-safe.
 */
final class Failover implements AutoCloseable {
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(2);

    private static final int MOST_DOUBLINGS = 4;
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration LATE = Duration.ofMillis(700);
    private static final int TIMED_OUT = 408;
    private static final int FIRST_SERVER_ERROR = 500;
    private static final int UNAVAILABLE = 503;
    private static final Set<Integer> WITH_BODY = Set.of(200, 201);

    private final ClusterFile cluster;
    private final KnownMembers known;
    private final ClientPatience patience;
    private final HttpClient http;
    private final Set<Peer> failed = ConcurrentHashMap.newKeySet();

    /** The members whose last reply was late, as on a machine that swaps. The others are asked first. */
    private final Set<Peer> late = ConcurrentHashMap.newKeySet();

    private volatile @Nullable URI lastServed;

    Failover(KnownMembers known, ClientPatience patience) {
        this.known = known;
        cluster = known.cluster();
        this.patience = patience;
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(cluster.credentials().clientContext())
                .build();
    }

    /** Returns where a member serves: over TLS, unless it is on loopback. A URI cannot hold every host name. */
    static URI address(Peer member) throws IOException {
        InetAddress host = InetAddress.getByName(member.host());
        String scheme = host.isLoopbackAddress() ? "http" : "https";
        return URI.create(
                scheme + "://" + HostAndPort.fromParts(host.getHostAddress(), ClusterFile.apiPort(member)) + "/");
    }

    /** Whether a proxy may answer this when it fails itself, or for a member that is down or silent. */
    static boolean isProxyFailure(int status) {
        return status == TIMED_OUT || (status >= FIRST_SERVER_ERROR && status != UNAVAILABLE);
    }

    /**
     * Returns the first reply that is not "unavailable", or throws {@link UnavailableException}.
     *
     * @param body makes the request a POST
     * @param wait is how long the server is asked to hold the request
     */
    HttpResponse<byte[]> send(String path, byte @Nullable [] body, Duration wait) {
        return send(path, body, body, wait);
    }

    /** Sends another body from the second try on, when the first may have taken effect. */
    HttpResponse<byte[]> send(String path, byte @Nullable [] firstBody, byte @Nullable [] laterBody, Duration wait) {
        return send(path, firstBody, laterBody, wait, WholeReplies::isWhole);
    }

    /** Takes a reply with a body only if a test finds it whole. */
    HttpResponse<byte[]> send(
            String path,
            byte @Nullable [] firstBody,
            byte @Nullable [] laterBody,
            Duration wait,
            Predicate<HttpResponse<byte[]>> isWhole) {
        patience.requireHope();
        byte[] body = firstBody;
        String key = UUID.randomUUID().toString();
        long startNanos = patience.nowNanos();
        Multiset<Peer> timeouts = HashMultiset.create();
        boolean mayHaveArrived = false;
        while (true) {
            SortedMap<String, String> causes = new TreeMap<>();
            for (Peer member : nextOrder()) {
                try {
                    Duration timeout =
                            FIRST_TIMEOUT.multipliedBy(1L << Math.min(timeouts.count(member), MOST_DOUBLINGS));
                    HttpResponse<byte[]> response = sendTo(member, path, key, body, wait, timeout);
                    if (WITH_BODY.contains(response.statusCode()) && !isWhole.test(response)) {
                        throw new IOException("its reply is cut short");
                    }
                    failed.remove(member);
                    patience.served();
                    lastServed = response.uri();
                    return response;
                } catch (TimeoutException e) {
                    // A busy member looks like a paused one, so it gets longer next time.
                    timeouts.add(member);
                    mayHaveArrived = true;
                    causes.put(member.name(), "no answer");
                } catch (IOException e) {
                    mayHaveArrived |= !(e instanceof ConnectException
                            || e instanceof UnknownHostException
                            || e instanceof SSLHandshakeException);
                    causes.put(
                            member.name(),
                            e instanceof ConnectException ? "cannot connect" : String.valueOf(e.getMessage()));
                }
                failed.add(member);
                body = laterBody;
            }
            if (patience.isExhausted(startNanos)) {
                UnavailableException failure = patience.giveUp("the cluster is unreachable: "
                        + Joiner.on("; ").withKeyValueSeparator(": ").join(causes));
                throw mayHaveArrived ? new LostReplyException(failure) : failure;
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }

    /** Returns the {@link #address} of the member that has answered last, if any has. */
    Optional<URI> servingAddress() {
        return Optional.ofNullable(lastServed).map(request -> request.resolve("/"));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private List<Peer> nextOrder() {
        return known.all().stream()
                .sorted(Comparator.<Peer, Boolean>comparing(failed::contains).thenComparing(late::contains))
                .toList();
    }

    private HttpRequest.Builder requestTo(Peer member, String path) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(address(member).resolve(path))
                .header("Authorization", Gate.BEARER + cluster.credentials().secret())
                // Without these, the gate would take this for an earlier release's command.
                .header("User-Agent", Gate.COMMAND_AGENT)
                .header("Accept", "*/*");
        return cluster.catalogId().isEmpty() ? request : request.header(Gate.CATALOG_HEADER, cluster.catalogId());
    }

    /** Only a member that has not failed may take over, and only at a call's first try, so that busy members do not keep passing it on. */
    private CompletableFuture<Boolean> probeAnotherThan(Peer member, Duration timeout) {
        Optional<Peer> other = nextOrder().stream()
                .filter(node -> !node.equals(member) && !failed.contains(node) && timeout.equals(FIRST_TIMEOUT))
                .findFirst();
        try {
            return other.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : MemberCall.probe(
                            http, requestTo(other.get(), ApiRoutes.ALIVE).build());
        } catch (IOException _) {
            return CompletableFuture.completedFuture(false);
        }
    }

    private HttpResponse<byte[]> sendTo(
            Peer member, String path, String key, byte @Nullable [] body, Duration wait, Duration timeout)
            throws IOException, TimeoutException {
        HttpRequest.Builder request = requestTo(member, path);
        if (body != null) {
            request.header("Content-Type", BulkMessages.TYPE)
                    .header(TokenRoutes.REQUEST_KEY, key)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        }
        Stopwatch watch = Stopwatch.createStarted();
        HttpResponse<byte[]> response =
                new MemberCall(http, request.build(), () -> probeAnotherThan(member, timeout)).complete(wait, timeout);
        response.headers().firstValue(KnownMembers.HEADER).ifPresent(header -> known.learn(member, header));
        if (watch.elapsed().compareTo(wait.plus(LATE)) > 0) {
            late.add(member);
        } else {
            late.remove(member);
        }
        if (isProxyFailure(response.statusCode())
                && !Replies.Problem.in(response).equals(ApiErrors.INTERNAL)) {
            throw new IOException("its proxy answers " + response.statusCode());
        }
        if (response.statusCode() == UNAVAILABLE) {
            patience.heard();
            throw new IOException(Replies.Problem.in(response));
        }
        return response;
    }
}
