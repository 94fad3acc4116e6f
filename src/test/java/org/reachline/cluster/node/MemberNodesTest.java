package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.CatalogAdmin;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Reach;
import org.reachline.cli.output.StatusReport;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

@Timeout(120)
class MemberNodesTest {
    @TempDir
    Path folder;

    private final int port = ReservedPorts.take(3);
    private final Peer a = peer("a", 0);
    private final Peer b = peer("b", 1);
    private final Peer c = peer("c", 2);

    @Test
    void nodesThatKnowOnlyTheReplacedMemberFindItsSuccessor() throws Exception {
        ClusterFile cluster = form(a);
        try (Node _ = start(cluster, a);
                Node successor = start(cluster, b);
                NettyTransport operator = NettyTransport.forCaller(cluster.credentials())) {
            awaitReady(a, operator);
            new CatalogAdmin(operator, cluster.listing()).replace("a", b);
            awaitStatus(
                    successor,
                    status -> status.leader().equals("b") && status.nodes().size() == 2);
        }
        try (Node _ = start(cluster, a);
                Node successor = start(cluster, b);
                Node _ = start(cluster, c)) {
            assertThat(awaitStatus(successor, status -> status.nodes().size() == 3)
                            .catalog())
                    .containsExactly("b");
        }
    }

    @Test
    void aMemberThatCannotOpenItsCopyIsDownThoughItsNodeWorks() throws Exception {
        ClusterFile cluster = form(a, b, c);
        Folders.deleteIfExists(folder.resolve("c/catalog"));
        Files.createSymbolicLink(folder.resolve("c/catalog"), folder.resolve("unmounted/catalog"));
        try (Node member = start(cluster, a);
                Node _ = start(cluster, b);
                Node broken = start(cluster, c)) {
            ClusterStatus status = awaitStatus(
                    member, each -> each.nodes().size() == 3 && each.down().equals(List.of("c")));
            while (!member.isReadyMember()) {
                Thread.sleep(50);
            }

            assertThat(broken.isReadyMember()).isFalse();
            assertThat(StatusReport.of(status, List.of(), List.of()))
                    .containsPattern("\nc .* catalog, DOWN")
                    .doesNotContain("MOVED");
        }
    }

    @Test
    void aWitnessOfTheOnlyMembersOlderDiskEndsItsTokensAndItsSilence() throws Exception {
        ClusterFile cluster = form(a);
        try (Node member = start(cluster, a);
                NettyTransport witness = NettyTransport.forCaller(cluster.credentials())) {
            awaitStatus(member, _ -> true);
            member.jobs().addToken("ada", "before", Duration.ofDays(1)).join();
            assertThatThrownBy(member.jobs().spec("job")::join).hasRootCauseMessage("no such job: job");

            new CatalogRequest.Testify(
                            "b",
                            new Reach(GroupId.NONE, new Position(1, 5), 1_000),
                            new Reach(GroupId.NONE, new Position(1, 9), 2_000))
                    .call(witness, a, Duration.ofMinutes(1));

            assertThatThrownBy(member.jobs().spec("job")::join)
                    .hasMessageContainingAll("may be missing", "1970-01-01T00:00:01Z");
            member.jobs().addToken("ada", "after", Duration.ofDays(1)).join();
            assertThat(List.of("before", "after"))
                    .filteredOn(token -> member.jobs().admitsToken(token).join())
                    .containsExactly("after");
        }
    }

    private static void awaitReady(Peer member, NettyTransport operator) throws InterruptedException {
        while (!Readiness.of(member, true, operator).join()) {
            Thread.sleep(50);
        }
    }

    private static ClusterStatus awaitStatus(Node member, Predicate<ClusterStatus> wanted) throws InterruptedException {
        while (true) {
            ClusterStatus status =
                    member.jobs().status().exceptionally(_ -> null).join();
            if (status != null && wanted.test(status)) {
                return status;
            }
            Thread.sleep(100);
        }
    }

    private ClusterFile form(Peer... members) throws IOException {
        ClusterFile cluster = ClusterFile.create(List.of(members));
        for (Peer member : members) {
            Node.formCatalog(cluster, folder.resolve(member.name()));
        }
        return cluster;
    }

    private Node start(ClusterFile cluster, Peer node) throws IOException {
        return Node.start(new NodeConfig(
                cluster, node, node.host(), folder.resolve(node.name()), 1, 64 << 20, Duration.ofDays(1)));
    }

    private Peer peer(String name, int offset) {
        return new Peer(name, "127.0.0.1", port + offset, "here");
    }
}
