package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cli.checking.Submitter;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Submission;
import org.reachline.cluster.Token;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;

/** Credentials enter no job, and leave none that an earlier release has stored. */
@Timeout(120)
class CredentialFilterTest {
    private static final ClusterFile OWN = ClusterFile.create(List.of(FakeJobs.NODE));
    private static final String SECRET = OWN.credentials().secret();
    private static final byte[] MODEL = "# The \"secret\": one token.per.place\nmodule M {}".getBytes(UTF_8);

    private final FakeJobs jobs = new FakeJobs();
    private ApiServer server;
    private RawClient raw;
    private ClusterClient client;

    static Stream<byte[]> credentials() throws IOException {
        JsonMapper json = new JsonMapper();
        ClusterFile other = ClusterFile.create(List.of(FakeJobs.NODE));
        ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
        json.writeValue(new GZIPOutputStream(gzipped), other);
        return Stream.of(
                json.writerWithDefaultPrettyPrinter().writeValueAsBytes(OWN),
                json.writeValueAsString(other).getBytes(UTF_16),
                json.writeValueAsBytes(
                        new Credentials("by hand", "", other.credentials().privateKey())),
                json.writeValueAsBytes(other.forClient(
                        Token.generate("ada", other.credentials()).text())),
                gzipped.toByteArray(),
                ("Authorization: Bearer " + SECRET).getBytes(UTF_8));
    }

    @BeforeEach
    void start() throws IOException {
        server = new ApiServer(jobs, OWN.credentials(), RawClient.ANY_PORT);
        raw = new RawClient(server);
        client = new ClusterClient(OWN.withCatalog(List.of(new Peer("only", "127.0.0.1", server.port() - 1, "here"))));
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        raw.close();
        server.close();
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("credentials")
    void theyAreRefusedOnEveryWayIn(byte[] file) throws IOException {
        Sources alone = new Sources("c", Map.of("c", file));
        Sources model = new Sources("m", Map.of("m", MODEL));
        for (Sources sources : List.of(alone, model.withAgainst(alone), model.withFormulas(alone))) {
            try (Submitter command = new Submitter(client, CheckOptions.DEFAULT, sources.against())) {
                assertThatThrownBy(command.submit("m", () -> sources, Submitter.Submitted::job)::join)
                        .hasCauseInstanceOf(ModelException.class);
            }
            assertThatThrownBy(client.submit(job(sources))::join).hasMessageContaining("c: not submitted");
            assertThat(raw.ask("POST jobs", SECRET, Json.write(Map.of("sources", sources))))
                    .startsWith("400")
                    .doesNotContain(SECRET);
        }
        assertThat(jobs.parts).isEmpty();
        assertThat(client.submit(job(model)).join()).isEqualTo("j");
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("credentials")
    void aStoredJobServesAllFilesButThose(byte[] file) throws IOException {
        Sources stored = new Sources("m", Map.of("m", MODEL, "c", file));
        jobs.submit(job(stored.withAgainst(stored))).join();

        Sources served = client.sources("j");

        assertThat(served.files().get("m")).isEqualTo(MODEL);
        assertThat(List.of(served, served.against()))
                .allSatisfy(model ->
                        assertThat(model.files().get("c")).asString(UTF_8).contains("withheld"));
        assertThat(raw.ask("GET jobs/j/sources", SECRET, "")).endsWith(Json.write(served) + "\n");
    }

    static Stream<String> words() {
        return Stream.of(SECRET, Token.generate("ada", OWN.credentials()).text());
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("words")
    void theyAreNoNames(String word) throws IOException {
        for (String path : List.of("tokens", "tokens/revoke")) {
            assertThat(raw.ask("POST " + path, SECRET, Json.write(Map.of("name", word))))
                    .startsWith("400");
        }
        Sources model = new Sources("m", Map.of("m", MODEL));
        assertThat(List.of(
                        new Sources("m", Map.of(word, MODEL)),
                        model.withQuery(word),
                        model.withConstants(Map.of(word, 1))))
                .allSatisfy(sources -> assertThatThrownBy(client.submit(job(sources))::join)
                        .hasMessageContaining("not submitted")
                        .hasMessageNotContaining(word));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("words")
    void aStoredErrorOrQueryDoesNotQuoteThem(String word) throws IOException {
        jobs.submit(job(new Sources("m", Map.of("m", MODEL)).withQuery(word))).join();
        jobs.results.put("j", new Result.Unanswered("m", "j", Status.INVALID, (" " + word).repeat(9), List.of()));

        assertThat(List.of(
                        raw.ask("GET jobs", SECRET, ""),
                        raw.ask("GET jobs/j", SECRET, ""),
                        raw.ask("GET jobs/j/sources", SECRET, ""),
                        Json.write(ClusterClient.decode(client.updates(List.of("j"), Duration.ZERO, false)
                                .ended()
                                .get("j")))))
                .allSatisfy(reply -> assertThat(reply).contains("****").doesNotContainPattern("\\p{XDigit}{32}"));
    }

    private static JobSpec job(Sources sources) {
        return JobSpec.of(new Submission("j", "ada", "m", sources, CheckOptions.DEFAULT));
    }
}
