package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.Token;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.export.GraphService;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Credentials;
import org.reachline.testing.Models;

class ApiServerTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    private static final String BEARER = "Bearer " + CREDENTIALS.secret();
    private static final String PASSWORD =
            "Basic " + Base64.getEncoder().encodeToString(("me:" + CREDENTIALS.secret()).getBytes(UTF_8));
    private static final String SOURCES = "\"sources\": {\"main\": \"m\", \"files\": {\"m\": \"IyA=\"}}";

    private final FakeJobs jobs = new FakeJobs();
    private final HttpClient http =
            HttpClient.newBuilder().sslContext(CREDENTIALS.clientContext()).build();
    private ApiServer server;

    @BeforeEach
    void start() throws IOException {
        server = new ApiServer(jobs, CREDENTIALS, ANY_PORT);
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/", "/main.js", "/metrics", "/api/v1/status", "/api/v1/jobs"})
    void everyPathNeedsTheSecret(String path) throws Exception {
        assertThat(send(request(path)).statusCode()).isEqualTo(401);
        for (String wrong : List.of("Bearer wrong", "Bearer", "Basic ???", "Basic bWU6d3Jvbmc=")) {
            assertThat(send(request(path).header("Authorization", wrong)).statusCode())
                    .isEqualTo(401);
        }
        assertThat(send(request(path).header("Authorization", BEARER)).statusCode())
                .isEqualTo(200);
        assertThat(send(request(path).header("Authorization", PASSWORD)).statusCode())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"/api/v1/alive, 204", "/, 200", "/main.js, 200", "/api/v1/jobs, 503"})
    void withoutALeaderThisClustersTokenGetsOnlyWhatShowsNothing(String path, int status) throws Exception {
        jobs.hasLeader = false;
        for (Credentials maker : List.of(CREDENTIALS, Credentials.generate())) {
            assertThat(send(request(path)
                                    .header(
                                            "Authorization",
                                            "Bearer "
                                                    + Token.generate("ada", maker)
                                                            .text()))
                            .statusCode())
                    .isEqualTo(maker.equals(CREDENTIALS) ? status : 503);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {GraphRoutes.PART, GraphRoutes.STRETCH, BulkMessages.UPDATES, BulkMessages.JOBS})
    void aBulkRequestWithoutFieldsIsMalformed(String path) throws Exception {
        assertThat(send(request(path)
                                .headers("Authorization", BEARER, "User-Agent", "test")
                                .POST(BodyPublishers.ofByteArray(Cbor.write(Map.of()))))
                        .statusCode())
                .isEqualTo(400);
    }

    @Test
    void aProbeNeedsNoSecretAndLearnsOnlyWhetherTheMemberIsReady() throws Exception {
        assertThat(send(request("/ready")).statusCode()).isEqualTo(503);
        assertThat(send(request("/ready").HEAD()).statusCode()).isEqualTo(503);

        server.readyWhile(() -> true);

        HttpResponse<String> reply = send(request("/ready"));
        assertThat(reply.statusCode()).isEqualTo(204);
        assertThat(reply.headers().firstValue(KnownMembers.HEADER)).isEmpty();
        assertThat(send(request("/ready/../api/v1/jobs")).statusCode()).isIn(400, 401, 404);
    }

    @Test
    void aBrowserIsToldInWordsWhyItGetsNoPage() throws Exception {
        assertThat(send(request("/").setHeader("Accept", "text/html")).body())
                .startsWith("Reachline cannot show this page");
    }

    @Test
    void aBrowsersPasswordChangesNothing() throws Exception {
        HttpRequest.Builder post = request("/api/v1/jobs").POST(BodyPublishers.ofString("{" + SOURCES + "}"));

        assertThat(send(post.header("Authorization", PASSWORD)).statusCode()).isEqualTo(401);
        assertThat(jobs.submissions).isEmpty();
    }

    @Test
    void onlyThisServersPageCancelsWithAPassword() throws Exception {
        jobs.results.put("j", new Result.Pending("m", "j", Status.QUEUED, Progress.NONE));
        HttpRequest.Builder form = request("/api/v1/jobs/j/cancel")
                .header("Authorization", PASSWORD)
                .POST(BodyPublishers.noBody());
        HttpRequest.Builder script = form.copy().header("X-Reachline-Page", "1");

        assertThat(send(form).statusCode()).isEqualTo(401);
        assertThat(send(script.copy().header("Sec-Fetch-Site", "same-site")).statusCode())
                .isEqualTo(401);
        assertThat(send(script.copy().method("OPTIONS", BodyPublishers.noBody()))
                        .headers()
                        .firstValue("Access-Control-Allow-Origin"))
                .isEmpty();
        assertThat(jobs.results.get("j").status()).isEqualTo(Status.QUEUED);
        assertThat(send(script.header("Sec-Fetch-Site", "same-origin")).statusCode())
                .isEqualTo(200);
    }

    @Test
    void aSubmissionNeedsOnlyItsSources() throws Exception {
        HttpResponse<String> response = submit(BodyPublishers.ofString("{\"key\": \"k\", " + SOURCES + "}"));

        assertThat(response.statusCode()).isEqualTo(201);
        assertThat(response.body()).isEqualTo("{\"job\":\"k\"}\n");
        assertThat(jobs.submissions.get("k").options()).isEqualTo(CheckOptions.DEFAULT);
        assertThat(jobs.submissions.get("k").sources().files().get("m")).isEqualTo("# ".getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{",
                "{}",
                "{\"sources\": {}}",
                "{" + SOURCES + ", \"options\": {\"max_states\": -1}}"
            })
    void aBadSubmissionIsToldItsCause(String body) throws Exception {
        HttpResponse<String> response = submit(BodyPublishers.ofString(body));

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).startsWith("{\"error\":");
        assertThat(jobs.submissions).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "no_reuse": true                            | unknown field no_reuse; the fields there are
            "options": {"no_reuse": true}               | unknown field options.no_reuse; the fields there are
            "options": {"reuse": true, "reuse": false}  | Duplicate field 'reuse'
            "options": {"reuse": "never"}               | options.reuse must be true or false
            "options": {"spread": 1.5}                  | options.spread must be a whole number
            "options": {"spread": 99999999999}          | options.spread is out of range
            "options": []                               | options must be one object
            "key": {}                                   | key must be a string
            "key": NaN                                  | malformed JSON at line 1
            "sources": {"main": "m"}                    | sources lacks a required value
            "sources": {"files": {"m": "?"}}            | sources.files.m must be a string in Base64
            """)
    void aFieldThatCannotBeHonouredIsNamed(String field, String cause) throws Exception {
        HttpResponse<String> response =
                submit(BodyPublishers.ofString("{" + field + (field.contains("sources") ? "" : ", " + SOURCES) + "}"));

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(cause).doesNotContain("java", "org.", "`");
        assertThat(jobs.submissions).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "/jobs?user=ada, unknown parameter user",
        "/jobs?limit=1&limit=2, exactly one value",
        "/jobs?status=done, unknown status done",
        "/jobs?since=yesterday, since must be a time",
        "/jobs/j?timeout=5, this request takes wait",
        "/status?x, this request takes none"
    })
    void aParameterThatCannotBeHonouredIsNamed(String path, String cause) throws Exception {
        HttpResponse<String> response = get("/api/v1" + path);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(cause);
    }

    @Test
    void slowUploadsLeaveRoomForOthers() throws Exception {
        List<Socket> slow = new ArrayList<>();
        try {
            for (int count = 0; count < 8; count++) {
                Socket socket = new Socket(ANY_PORT.getAddress(), server.port());
                slow.add(socket);
                String head =
                        "POST /api/v1/jobs HTTP/1.1\r\nHost: h\r\nAuthorization: %s\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n";
                socket.getOutputStream().write(head.replace("%s", BEARER).getBytes(UTF_8));
                assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                        .isEqualTo("HTTP/1.1 100");
                socket.getOutputStream().write("1\r\n{\r\n".getBytes(UTF_8));
            }

            assertThat(submit(BodyPublishers.ofString("{" + SOURCES + "}")).statusCode())
                    .isEqualTo(201);
        } finally {
            for (Socket socket : slow) {
                socket.close();
            }
        }
    }

    @Test
    void aResultThatIsPassedOnUndecodedIsTheJsonOfALocalCheck(@TempDir Path data) throws Exception {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            Result result = checker.check(
                            "m", () -> ModelReader.parse(Models.sources(Models.PUSHER)), CheckOptions.DEFAULT)
                    .result()
                    .join();
            jobs.results.put("j", result);

            assertThat(get("/api/v1/jobs/j").body()).isEqualTo(Json.write(result) + "\n");
        }
    }

    @Test
    void aListThatFailsHalfWayDoesNotLookWhole() {
        for (int job = 0; job < 9; job++) {
            jobs.results.put(
                    "j" + job, new Result.Pending("m".repeat(100_000), "j" + job, Status.QUEUED, Progress.NONE));
        }
        jobs.pagesLeft = 2;

        assertThatThrownBy(() -> get("/api/v1/jobs")).isInstanceOf(IOException.class);
    }

    @Test
    void aKeyOfAnotherJobIsNotTakenForOverload() throws Exception {
        jobs.acknowledge = _ -> CompletableFuture.failedFuture(new ConflictException("another job"));

        assertThat(submit(BodyPublishers.ofString("{" + SOURCES + "}")).statusCode())
                .isEqualTo(409);
    }

    @Test
    void aBodyOfUndeclaredLengthIsCutOffAtTheLimit() throws Exception {
        byte[] body = new byte[JobRequest.LIMIT_BYTES + 1];

        assertThat(submit(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))
                        .statusCode())
                .isEqualTo(413);
    }

    @Test
    void filesThatAreTooLargeAreNotTakenForOverload() throws Exception {
        jobs.acknowledge = _ -> CompletableFuture.failedFuture(new TooLargeException("too large"));

        assertThat(submit(BodyPublishers.ofString("{" + SOURCES + "}")).statusCode())
                .isEqualTo(413);
    }

    @Test
    void tlsPresentsTheClustersCertificate() throws Exception {
        try (ApiServer secure = new ApiServer(jobs, GraphService.NONE, CREDENTIALS, ANY_PORT, true, 100)) {
            URI metrics = URI.create("https://127.0.0.1:" + secure.port() + "/metrics");

            assertThat(send(HttpRequest.newBuilder(metrics)
                                    .header("Accept", "*/*")
                                    .header("Authorization", BEARER))
                            .body())
                    .isEqualTo("reachline_nodes 1\n");
        }
    }

    @Test
    void aPortThatIsTakenIsNamed() {
        assertThatThrownBy(() -> new ApiServer(
                        jobs, CREDENTIALS, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), server.port())))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("127.0.0.1:" + server.port());
    }

    @Test
    void noRefusalQuotesACredential() throws Exception {
        String secret = CREDENTIALS.secret();
        for (String word : List.of(
                secret,
                secret.substring(0, 40),
                Token.generate("ada", CREDENTIALS).text())) {
            String telling = word.substring(word.lastIndexOf('.') + 1).substring(0, 16);
            List<HttpResponse<String>> replies = new ArrayList<>();
            for (String field :
                    List.of("\"options\": {\"method\": \"%s\"}", "\"options\": {\"spread\": \"%s\"}", "\"%s\": 1")) {
                replies.add(submit(BodyPublishers.ofString("{" + SOURCES + ", " + field.formatted(word) + "}")));
            }
            for (String path : List.of("jobs?status=", "jobs?since=", "jobs?limit=", "jobs?", "jobs/", "")) {
                replies.add(get("/api/v1/" + path + word));
            }

            assertThat(replies).allSatisfy(reply -> {
                assertThat(reply.statusCode()).isIn(400, 404);
                assertThat(reply.body()).doesNotContain(telling);
            });
        }
    }

    private HttpResponse<String> submit(HttpRequest.BodyPublisher body) throws Exception {
        return send(request("/api/v1/jobs").header("Authorization", BEARER).POST(body));
    }

    private HttpResponse<String> get(String path) throws Exception {
        return send(request(path).header("Authorization", BEARER));
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                .header("Accept", "*/*");
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
