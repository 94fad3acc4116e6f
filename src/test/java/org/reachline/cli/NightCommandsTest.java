package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cli.output.NightReport;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.web.ApiServer;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

/** What an operator does around a night, on a cluster of a member and a worker. */
@Timeout(300)
class NightCommandsTest {
    private static final String PUSHER = "examples/pusher.tnces";

    @TempDir
    Path folder;

    private final Closer parts = Closer.create();
    private Node worker;
    private Path file;

    @BeforeEach
    void start() throws Exception {
        Peer member = new Peer("member", "127.0.0.1", ReservedPorts.take(2), "here");
        ClusterFile cluster = ClusterFile.create(List.of(member));
        file = folder.resolve("cluster.json");
        cluster.write(file);
        Node.formCatalog(cluster, folder.resolve(member.name()));
        Node node = start(cluster, member);
        ApiServer server = new ApiServer(
                node.jobs(), cluster.credentials(), new InetSocketAddress(member.host(), ClusterFile.apiPort(member)));
        parts.register(server::close);
        worker = start(cluster, new Peer("worker", "127.0.0.1", ReservedPorts.take(2), "there"));
        while (run("status")
                        .expect(0)
                        .out()
                        .lines()
                        .filter(line -> line.contains("0 of 1 "))
                        .count()
                < 2) {
            Thread.sleep(50);
        }
    }

    @AfterEach
    void stop() throws IOException {
        parts.close();
    }

    @Test
    void theReportAddsUpWhatTheResultsSayTheyHaveCost() {
        long beforeMillis = System.currentTimeMillis();
        assertThat(run("report").expect(0).out()).contains("no jobs");
        assertThat(run("report", "--json").expect(0).out()).contains("\"jobs\":0");
        JobWork work = check(PUSHER).work();

        NightReport night = Json.read(run("report", "--json").expect(0).out().getBytes(UTF_8), NightReport.class);

        assertThat(work.startedMillis()).isBetween(beforeMillis, System.currentTimeMillis());
        assertThat(night.cpuSeconds()).isPositive().isEqualTo(work.cpuSeconds());
        assertThat(night.lines()).extracting(NightReport.Share::name).containsExactly(PUSHER);
        assertThat(run("report", "--since", "1h").expect(0).out()).contains("1 job in ", "Critical path");
        run("report", "--owner", "nobody").expect(2);
    }

    @Test
    void onlyTheOperatorDrainsANodeWhichCanThenBeStopped() throws IOException {
        Path token = folder.resolve("ada.json");
        CommandRun.of("token", "create", "ada", "-o", token, "--cluster", file).expect(0);
        try (ClusterClient engineer = new ClusterClient(ClusterFile.read(token))) {
            assertThatThrownBy(() -> engineer.drain("worker")).isInstanceOf(ForbiddenException.class);
        }
        CommandRun.of("cluster", "drain", "worker", "wroker", "--cluster", file).expect(2);
        assertThat(run("status").out()).doesNotContain("draining");

        assertThat(CommandRun.of("cluster", "drain", "worker", "--cluster", file)
                        .expect(0)
                        .out())
                .contains("worker is empty");
        assertThat(run("status").out()).containsPattern("worker .* takes no work");
        worker.close();

        assertThat(check(PUSHER).status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void theLastNodeThatTakesWorkIsNotDrained() throws IOException {
        assertThat(CommandRun.of("cluster", "drain", "worker", "member", "--cluster", file)
                        .expect(2)
                        .err())
                .contains("no node would be left");
        assertThat(run("status").out()).doesNotContain("draining");

        CommandRun.of("cluster", "drain", "worker", "--cluster", file).expect(0);
        try (ClusterClient operator = new ClusterClient(ClusterFile.read(file))) {
            assertThatThrownBy(() -> operator.drain("member")).hasMessageContaining("the last node");
        }

        assertThat(check(PUSHER).status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aLargeSubmissionNamesAMistakeInItsLastModel() throws IOException {
        Path broken = Files.writeString(folder.resolve("broken.tnces"), "configuration C { instance m : Missing }");
        Path wide = Files.writeString(
                folder.resolve("wide.tnces"),
                "module M { place a = 1  transition t : a -> a }\nconfiguration C { instance m[k in 1..5000] : M }\n");

        CommandRun submitted = run(
                        "submit",
                        Stream.concat(Collections.nCopies(100, wide).stream(), Stream.of(broken))
                                .toArray())
                .expect(2);

        assertThat(submitted.out().lines()).hasSize(101);
        assertThat(submitted.err()).contains("broken.tnces", "Missing");
    }

    private Result.Judged check(String model) {
        return (Result.Judged) run("check", "--json", model).expect(1).results().getFirst();
    }

    private Node start(ClusterFile cluster, Peer self) throws IOException {
        Node node = Node.start(new NodeConfig(
                cluster, self, self.host(), folder.resolve(self.name()), 1, 256 << 20, Duration.ofDays(1)));
        parts.register(node::close);
        return node;
    }

    private CommandRun run(String command, Object... arguments) {
        return CommandRun.of(Stream.concat(Stream.of(command, "--cluster", file), Stream.of(arguments))
                .toArray());
    }
}
