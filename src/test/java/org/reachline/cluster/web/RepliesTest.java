package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cluster.Submission;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Credentials;
import org.reachline.testing.Models;

/** Replies take bounded memory whatever their size and number, and none that is cut looks whole. */
@Timeout(120)
class RepliesTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    private final FakeJobs jobs = new FakeJobs();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private ApiServer server;

    @BeforeEach
    void start() throws IOException {
        server = new ApiServer(jobs, CREDENTIALS, new InetSocketAddress(HOST, 0));
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        server.close();
    }

    @Test
    void aTimelineThatNoHeapCouldHoldIsSentAsItIsMade() throws Exception {
        String clamps = IntStream.range(0, 4_000).mapToObj(n -> "c" + n).collect(Collectors.joining(" + "));
        submit(Models.sources("module M { place %s  transition up : -> %s } configuration A { instance m : M }"
                .formatted(clamps.replace(" +", ","), clamps)));
        List<Counterexample.Entry> trace = IntStream.range(0, 200_000)
                .mapToObj(_ -> new Counterexample.Entry(0, List.of("m.up"), null))
                .toList();
        Counterexample found = new Counterexample(Counterexample.Kind.DEADLOCK, null, null, "A", trace, null);
        jobs.results.put("j", new Result.Unanswered("m", "j", Status.FAILED, "too many", List.of(found)));

        for (int request = 0; request < 2; request++) {
            try (InputStream body = http.send(
                            request("jobs/j/timeline").build(), HttpResponse.BodyHandlers.ofInputStream())
                    .body()) {
                assertThat(new String(body.readNBytes(1 << 20), UTF_8)).contains("\"c3999\":9}");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"jobs/j/sources", "bulk/1/sources/j"})
    void fewModelsAreFetchedAtOnceHoweverManyAreAskedFor(String path) {
        submit(Models.sources(Models.PUSHER));
        AtomicInteger now = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        jobs.beforeSpec = () -> {
            most.accumulateAndGet(now.incrementAndGet(), Math::max);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            now.decrementAndGet();
        };

        List<CompletableFuture<HttpResponse<Void>>> replies = IntStream.range(0, 20)
                .mapToObj(_ -> http.sendAsync(request(path).build(), HttpResponse.BodyHandlers.discarding()))
                .toList();

        assertThat(replies)
                .map(reply -> reply.join().statusCode())
                .contains(200)
                .isSubsetOf(200, 503);
        assertThat(most).hasValueLessThanOrEqualTo(4);
    }

    @Test
    void clientsThatDoNotReadHoldOnlySoManyLargeResultsAndKeepNoSmallOneOut() throws Exception {
        byte[] noise = new byte[11 << 20];
        new SplittableRandom(1).nextBytes(noise);
        jobs.results.put("large", pending(Base64.getEncoder().encodeToString(noise)));
        jobs.results.put("small", pending("m"));
        List<Socket> clients = new ArrayList<>();
        List<String> statuses = new ArrayList<>();
        try {
            for (int client = 0; client < 12; client++) {
                clients.add(ask("jobs/large", "HTTP/1.1"));
                statuses.add(new String(clients.getLast().getInputStream().readNBytes(12), UTF_8));
            }

            assertThat(statuses).containsOnly("HTTP/1.1 200", "HTTP/1.1 503");
            assertThat(send(request("jobs/small")).statusCode()).isEqualTo(200);
        } finally {
            for (Socket client : clients) {
                client.close();
            }
        }
    }

    @Test
    void aRequestThatRunsOutOfMemoryMayBeRepeatedElsewhere() throws Exception {
        Sources sources = new Sources("m\u202e", Map.of("m\u202e", new byte[] {1, 2}));
        submit(sources);
        assertThat(send(request("jobs/j/sources")).body()).isEqualTo(Json.write(sources) + "\n");
        jobs.beforeSpec = () -> {
            throw new OutOfMemoryError();
        };

        assertThat(send(request("jobs/j/sources")).statusCode()).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.1", "HTTP/1.0"})
    void aListThatFailsHalfWayBreaksAlsoAConnectionThatIsToClose(String protocol) throws IOException {
        for (int job = 0; job < 9; job++) {
            jobs.results.put("j" + job, pending("m".repeat(100_000)));
        }
        jobs.pagesLeft = 2;

        try (Socket client = ask("jobs", protocol)) {
            assertThatThrownBy(client.getInputStream()::readAllBytes).hasMessageContaining("reset");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"jobs", "jobs/j"})
    void namesCannotActOnATerminal(String path) throws Exception {
        String name = "a\u202e\u009b\u007f\u00f6\ud83d\ude00";
        jobs.results.put("j", pending(name));

        assertThat(send(request(path)).body())
                .contains("a\\u202E\\u009B\\u007F\u00f6")
                .containsAnyOf("\ud83d\ude00", "\\uD83D\\uDE00");
    }

    @ParameterizedTest
    @ValueSource(strings = {"KEY", "OWNER", "MODEL", "MAIN", "FILE"})
    void halfASurrogatePairIsAMalformedRequest(String name) throws Exception {
        String body = """
                {"key": "KEY", "owner": "OWNER", "model": "MODEL", "sources": {"main": "MAIN", "files": {"FILE": ""}}}
                """.replace(name, "F\\udcf6rderer");

        assertThat(send(request("jobs").POST(HttpRequest.BodyPublishers.ofString(body)))
                        .statusCode())
                .isEqualTo(400);
    }

    @Test
    void headHasTheStatusOfGet() throws Exception {
        jobs.results.put("j", pending("m"));

        assertThat(send(request("jobs/j").HEAD()).statusCode()).isEqualTo(200);
        assertThat(send(request("jobs/other").HEAD()).statusCode()).isEqualTo(404);
    }

    private void submit(Sources sources) {
        jobs.submit(new Submission("j", "ada", "m", sources, CheckOptions.DEFAULT))
                .join();
    }

    private static Result pending(String model) {
        return new Result.Pending(model, "j", Status.QUEUED, Progress.NONE);
    }

    private Socket ask(String path, String protocol) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(1 << 14);
        socket.connect(new InetSocketAddress(HOST, server.port()));
        String request = String.join(
                "\r\n",
                "GET /api/v1/" + path + " " + protocol,
                "Host: localhost",
                "Connection: close",
                "Authorization: Bearer " + CREDENTIALS.secret(),
                "\r\n");
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/api/v1/" + path))
                .header("User-Agent", "test")
                .header("Authorization", "Bearer " + CREDENTIALS.secret());
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
