package org.reachline.cluster.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.CatalogAdmin;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.node.Node;
import org.reachline.cluster.node.NodeConfig;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;

@Timeout(120)
class KnownMembersTest {
    @TempDir
    Path folder;

    private final int port = ReservedPorts.take(4);
    private final Peer first = new Peer("first", "127.0.0.1", port, "here");
    private final Peer successor = new Peer("successor", "127.0.0.1", port + 2, "here");
    private final ClusterFile cluster = ClusterFile.create(List.of(first));

    @Test
    void aFileStillWorksOnceItsOnlyMemberHasNamedItsSuccessorAndGone() throws Exception {
        Node.formCatalog(cluster, folder.resolve(first.name()));
        try (Node member = start(successor);
                ApiServer _ = serve(member, successor)) {
            try (Node former = start(first);
                    ApiServer _ = serve(former, first);
                    NettyTransport operator = NettyTransport.forCaller(cluster.credentials());
                    ClusterClient client = new ClusterClient(known())) {
                var _ = client.status();
                new CatalogAdmin(operator, cluster.listing()).replace(first.name(), successor);

                assertThat(client.status().catalog()).containsExactly(successor.name());
            }

            try (ClusterClient later = new ClusterClient(known())) {
                assertThat(later.status().leader()).isEqualTo(successor.name());
            }
        }
    }

    /** A new catalog under the same file stands for an image from before the job. */
    @ParameterizedTest
    @CsvSource({"P1D, true", "PT0.001S, false"})
    void aClientThatHadAJobAcknowledgedTellsItsLossFromItsExpiry(Duration retention, boolean lost) throws Exception {
        String job;
        Node.formCatalog(cluster, folder.resolve(first.name()));
        try (Node member = start(first);
                ApiServer _ = serve(member, first);
                ClusterClient client = new ClusterClient(known())) {
            job = client.submit(
                            JobSpec.of(new Submission("key", "ada", "model", Models.sources(""), CheckOptions.DEFAULT)))
                    .join();
        }
        Path image = folder.resolve("image");
        Node.formCatalog(cluster, image);

        try (Node member = Node.start(new NodeConfig(cluster, first, first.host(), image, 1, 64 << 20, retention));
                ApiServer _ = serve(member, first);
                ClusterClient later = new ClusterClient(known())) {
            while (later.status().nodes().isEmpty()) {
                Thread.sleep(50);
            }
            // The leader stores the retention at its next housekeeping.
            while (lost
                    && catchThrowable(() -> later.result(job, Duration.ZERO)) instanceof UnknownJobException unknown
                    && !unknown.isLost()) {
                Thread.sleep(50);
            }

            assertThatThrownBy(() -> later.result(job, Duration.ZERO))
                    .isInstanceOfSatisfying(
                            UnknownJobException.class,
                            unknown -> assertThat(unknown.isLost()).isEqualTo(lost))
                    .matches(failure -> String.valueOf(failure.getMessage()).contains("has gone back") == lost);
            assertThatThrownBy(() -> later.result("never-submitted", Duration.ZERO))
                    .isInstanceOf(UnknownJobException.class);
        }
    }

    @Test
    void nothingIsLearnedThroughAProxy() {
        KnownMembers known = known();

        known.learn(first, KnownMembers.encode(new JobService.Members(successor, List.of(successor))));

        assertThat(known.all()).containsExactly(first);
    }

    @Test
    void aDamagedNoteOrHeaderIsIgnored() throws IOException {
        known().learn(first, KnownMembers.encode(new JobService.Members(first, List.of(successor))));
        assertThat(known().all()).containsExactly(successor, first);
        Files.writeString(Folders.list(folder.resolve("notes")).getFirst(), "AAAA");

        KnownMembers known = known();
        known.learn(first, "not Base64!");

        assertThat(known.all()).containsExactly(first);
    }

    private KnownMembers known() {
        return new KnownMembers(cluster, folder.resolve("notes"));
    }

    private Node start(Peer node) throws IOException {
        return Node.start(new NodeConfig(
                cluster, node, node.host(), folder.resolve(node.name()), 1, 64 << 20, Duration.ofDays(1)));
    }

    private ApiServer serve(Node node, Peer self) throws IOException {
        return new ApiServer(
                node.jobs(), cluster.credentials(), new InetSocketAddress(self.host(), ClusterFile.apiPort(self)));
    }
}
