package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cli.Main;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Submission;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

/** Neither a query nor a command of an earlier release makes a job look better than it is. */
class MisreadJobsTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final String LAMP = """
            module Lamp { place lit = 1  transition flash : lit[2, inf] -> lit }
            configuration Cell { instance lamp : Lamp }
            """;
    private static final Sources BROKEN = Models.sources(LAMP + "property dark : EF not lamp.lit");

    private final FakeJobs jobs = new FakeJobs();
    private final StringWriter output = new StringWriter();
    private ApiServer server;

    @TempDir
    Path folder;

    @BeforeEach
    void start() throws IOException {
        server = new ApiServer(jobs, CREDENTIALS, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        new ClusterFile(1, List.of(new Peer("a", "127.0.0.1", server.port() - 1, "a")), CREDENTIALS)
                .write(folder.resolve("cluster.json"));
        add("clean", Models.sources(LAMP));
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aQueryIsNoCheckOfItsModel() {
        add("asked", BROKEN.withQuery("lamp.lit"));
        Path junit = folder.resolve("junit.xml");

        assertThat(run("status")).isZero();
        assertThat(output.toString()).containsPattern("asked.*complete, a query");
        assertThat(run("result", "--owner=ada", "--junit=" + junit)).isZero();
        assertThat(output.toString()).contains("left out 1 query job: asked");
        assertThat(junit).content().contains("clean").doesNotContain("asked");
        assertThat(run("result", "asked", "--junit=" + junit)).isEqualTo(3);
        assertThat(junit).content().contains("errors=\"1\"", "the job is a query");
    }

    @Test
    void selectedJobsArePrintedOldestFirst() {
        // The fake takes the first id in the alphabet for the newest.
        add("b-second", BROKEN);
        add("a-third", BROKEN);

        assertThat(run("result", "--owner=ada", "--json")).isOne();

        assertThat(output.toString()).containsSubsequence("\"clean\"", "\"b-second\"", "\"a-third\"");
    }

    @Test
    void aQueryWithNoAnswerIsNoCheckEither() throws IOException {
        Path model = Files.writeString(folder.resolve("lamp.tnces"), LAMP);
        jobs.acknowledge = job -> jobs.cancel(job, null).thenApply(_ -> job);

        assertThat(run("query", model.toString(), "lamp.lit")).isEqualTo(3);
        assertThat(jobs.declaredQueries).hasSize(1);
        assertThat(run("status")).isZero();
        assertThat(output.toString()).contains("cancelled, a query");
        assertThat(run("result", "--status=complete,cancelled")).isZero();
        assertThat(output.toString()).contains("left out 1 query job");
    }

    @Test
    void anEarlierCommandIsRefusedAndToldWhy() throws Exception {
        HttpResponse<byte[]> reply = send(request("/api/v1/jobs/clean?wait=0"));

        assertThat(reply.statusCode()).isEqualTo(406);
        assertThat(Replies.Problem.in(reply)).contains("too old", "upgrade");
        assertThat(send(request(BulkMessages.SOURCES + "/clean").header("Accept", "*/*"))
                        .statusCode())
                .isEqualTo(406);
        assertThat(send(request("/api/v1/jobs/clean?wait=0").header("Accept", "*/*"))
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aReportLinksToAMemberThatAnswersThoughTheFirstHasLostItsName() throws Exception {
        Path file = folder.resolve("cluster.json");
        ObjectMapper json = new ObjectMapper();
        JsonNode connection = json.readTree(file.toFile());
        ArrayNode members = (ArrayNode) connection.get("catalog");
        // The brackets make it no host name, so no name service is asked.
        members.insert(
                0, members.get(0).<ObjectNode>deepCopy().put("name", "gone").put("host", "[gone]"));
        json.writeValue(file.toFile(), connection);

        jobs.results.put("j", new Result.Unanswered("m.tnces", "j", Status.CANCELLED, "it was cancelled"));

        assertThat(run("result", "j")).isEqualTo(3);
        assertThat(output.toString()).contains("http://127.0.0.1:" + server.port() + "/#/jobs/j");
    }

    @Test
    void anExportWaitsForItsJobOnlyUntilItsTimeLimit() {
        jobs.results.put("slow", new Result.Pending("m", "slow", Status.RUNNING, Progress.NONE));

        assertThat(run(
                        "export",
                        "--job=slow",
                        "--time-limit=1s",
                        "-o",
                        folder.resolve("slow.aut").toString()))
                .isEqualTo(3);
        assertThat(output.toString()).contains("before the job has ended");
    }

    @Test
    void aCommandIsRefusedIfResultsHaveChangedSinceItsRelease() throws Exception {
        Map<String, Integer> statusByAgent = Map.of(
                "reachline",
                406,
                "reachline/" + (Protocols.RESULTS - 1),
                406,
                "reachline/" + Protocols.RESULTS,
                200,
                "reachline-dashboard/1",
                200);
        for (String agent : statusByAgent.keySet()) {
            assertThat(send(request("/api/v1/jobs/clean?wait=0").headers("Accept", "*/*", "User-Agent", agent))
                            .statusCode())
                    .as(agent)
                    .isEqualTo(statusByAgent.get(agent));
        }
    }

    @Test
    void aStoredFindingHasItsTimelineThoughItsModelIsNowRefused() throws Exception {
        String model = LAMP.replace("-> lit", "->");
        add("old", Models.sources(model));
        Sources refused = Models.sources(model + "module Unused { place p = 2147483647 + 1 }");
        jobs.submissions.put("old", new Submission("old", "ada", "old.tnces", refused, CheckOptions.DEFAULT));

        HttpResponse<byte[]> reply =
                send(request("/api/v1/jobs/old/timeline?counterexample=0").header("Accept", "*/*"));

        assertThat(reply.statusCode()).as(new String(reply.body(), UTF_8)).isEqualTo(200);

        assertThat(new String(reply.body(), UTF_8)).contains("lamp.flash", "this number comes to 2147483648");
        assertThat(run("result", "old")).isEqualTo(1);
        assertThat(output.toString()).containsPattern("1 +2 +lamp.flash").contains("this number comes to 2147483648");
    }

    @Test
    void aStoredLoopIsToldThoughItsModelIsNowRefused() {
        String model = LAMP + "property dark : lamp.lit leads to not lamp.lit\n";
        add("old", Models.sources(model));
        Sources refused = Models.sources(model + "module Unused { place p = 2147483647 + 1 }");
        jobs.submissions.put("old", new Submission("old", "ada", "old.tnces", refused, CheckOptions.DEFAULT));

        assertThat(run("result", "old")).isEqualTo(1);
        assertThat(output.toString()).contains("on repeat for ever", "this number comes to 2147483648");
    }

    private void add(String job, Sources sources) {
        try (LocalChecker checker = new LocalChecker(folder.resolve("data"), 1, 1 << 28)) {
            jobs.results.put(
                    job,
                    checker.check(job, () -> ModelReader.parse(sources), CheckOptions.DEFAULT)
                            .result()
                            .join());
        }
    }

    private int run(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.run(writer, writer, ObjectArrays.concat(arguments, "--cluster=" + folder.resolve("cluster.json")));
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                .header("Authorization", "Bearer " + CREDENTIALS.secret());
    }

    private static HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        }
    }
}
