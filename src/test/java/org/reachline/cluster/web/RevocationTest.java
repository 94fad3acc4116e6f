package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.Token;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

/** Once a revocation has returned, its tokens do nothing more, and their holder cannot keep it from returning. */
@Timeout(180)
class RevocationTest {
    private static final String JOB = "{\"sources\": {\"main\": \"m\", \"files\": {\"m\": \"\"}}}";
    private static final int CONNECTIONS = 20;

    @TempDir
    static Path data;

    private static ClusterFile cluster;
    private static Node node;

    private ApiServer server;
    private RawClient raw;
    private ClusterClient operator;

    @BeforeAll
    static void startNode() throws IOException {
        Peer self = new Peer("only", "127.0.0.1", ReservedPorts.take(2), "here");
        cluster = ClusterFile.create(List.of(self));
        Node.formCatalog(cluster, data);
        node = Node.start(new NodeConfig(cluster, self, self.host(), data, 1, 256 << 20, Duration.ofDays(1)));
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @BeforeEach
    void serve() throws IOException {
        server = new ApiServer(
                node.jobs(), node.graphs(), cluster.credentials(), RawClient.ANY_PORT, false, CONNECTIONS);
        raw = new RawClient(server);
        operator = new ClusterClient(
                cluster.withCatalog(List.of(new Peer("only", "127.0.0.1", server.port() - 1, "here"))));
        var _ = operator.status();
    }

    @AfterEach
    void stopServing() throws IOException {
        operator.close();
        raw.close();
        server.close();
    }

    @Test
    void requestsThatWereOpenNeitherSubmitNorRead() throws IOException {
        String token = operator.createToken("ada", Token.DEFAULT_LIFETIME).token();
        byte[] noise = new byte[10 << 20];
        new SplittableRandom(1).nextBytes(noise);
        String large = operator.submit(job("bob", noise)).join();
        byte[] watch = Cbor.write(new BulkMessages.Watch(List.of(large), 0, false));
        Socket upload = raw.open("POST jobs", token, JOB.length());
        Socket updates = raw.open("POST bulk/1/updates", token, watch.length);
        Socket download = raw.open("GET jobs/" + large + "/sources", token, 0);
        assertThat(RawClient.statusOn(download)).isEqualTo("200");

        assertThat(operator.revokeTokens("ada")).isTrue();

        assertThat(raw.ask("GET alive", token, "")).startsWith("401");
        assertThat(RawClient.finish(upload, JOB.getBytes(UTF_8))).startsWith("401");
        assertThat(RawClient.finish(updates, watch)).startsWith("401");
        assertThatThrownBy(download.getInputStream()::readAllBytes).hasMessageContaining("reset");
    }

    @Test
    void aCallThatAPausedMemberPassesOnLateHasNoEffect() {
        String digest = Token.parse(
                        operator.createToken("cy", Token.DEFAULT_LIFETIME).token())
                .orElseThrow()
                .digestUnder(cluster.credentials());
        JobService admitted = node.jobs().withToken(digest);
        String job = admitted.submit(job("cy", new byte[1])).join();

        assertThat(operator.revokeTokens("cy")).isTrue();

        assertThatThrownBy(admitted.submit(job("cy", new byte[2]))::join).hasCauseInstanceOf(EndedTokenException.class);
        assertThatThrownBy(admitted.cancel(job, "cy")::join).hasCauseInstanceOf(EndedTokenException.class);
    }

    @Test
    void aLateTryOfARevocationEndsNoLaterToken() throws IOException {
        assertThat(revokeDee("first")).startsWith("200");
        String token = operator.createToken("dee", Token.DEFAULT_LIFETIME).token();

        assertThat(revokeDee("first")).startsWith("200");
        assertThat(raw.ask("GET jobs", token, "")).startsWith("200");

        assertThat(revokeDee("second")).startsWith("200");
        assertThat(raw.ask("GET jobs", token, "")).startsWith("401");
    }

    @Test
    void oneHoldersUploadsKeepNobodyOut() throws IOException {
        String token = operator.createToken("eve", Token.DEFAULT_LIFETIME).token();
        for (int size :
                List.of(JobRequest.LIMIT_BYTES - 1, JobRequest.LIMIT_BYTES - 1, JobRequest.LIMIT_BYTES - 1, 3)) {
            try {
                raw.open("POST jobs", token, JobRequest.LIMIT_BYTES)
                        .getOutputStream()
                        .write(new byte[size]);
            } catch (IOException _) {
                // It is beyond the holder's share.
            }
        }

        assertThat(raw.ask(
                        "POST jobs",
                        operator.createToken("bob", Token.DEFAULT_LIFETIME).token(),
                        JOB + " ".repeat(1 << 20)))
                .startsWith("201");
        assertThat(operator.revokeTokens("eve")).isTrue();
    }

    @Test
    void oneHoldersConnectionsKeepNobodyOut() throws IOException {
        String token = operator.createToken("fay", Token.DEFAULT_LIFETIME).token();
        Socket others =
                keptOpen(operator.createToken("bob", Token.DEFAULT_LIFETIME).token());
        Socket oldest = keptOpen(token);
        for (int count = 0; count < 2 * CONNECTIONS; count++) {
            var _ = keptOpen(token);
        }

        assertThatThrownBy(oldest.getInputStream()::readAllBytes).hasMessageContaining("reset");
        assertThat(RawClient.finish(others, "GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8)))
                .contains("HTTP/1.1 401");
        assertThat(operator.revokeTokens("fay")).isTrue();
    }

    private Socket keptOpen(String token) throws IOException {
        Socket socket = raw.open("GET alive", token, 0, "Connection: keep-alive");
        assertThat(RawClient.statusOn(socket)).isEqualTo("204");
        return socket;
    }

    private String revokeDee(String key) throws IOException {
        return raw.ask(
                "POST tokens/revoke", cluster.credentials().secret(), "{\"name\": \"dee\"}", "Idempotency-Key: " + key);
    }

    private static JobSpec job(String owner, byte[] file) {
        return JobSpec.of(new Submission(
                "key " + file.length, owner, "m", new Sources("m", Map.of("m", file)), CheckOptions.DEFAULT));
    }
}
