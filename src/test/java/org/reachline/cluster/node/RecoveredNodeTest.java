package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.CatalogAdmin;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;

@Timeout(120)
class RecoveredNodeTest {
    @Test
    void aNodeWorksForTheCatalogThatIsRecoveredOnItThoughItsFileNamesOnlyLostMembers(@TempDir Path folder)
            throws IOException, InterruptedException {
        try (Socket refusing = new Socket()) {
            ClusterFile cluster = ClusterFile.create(List.of(bind(refusing, "lost")));
            Peer heir;
            try (Socket free = new Socket()) {
                heir = bind(free, "heir");
            }
            try (Node node = Node.start(
                            new NodeConfig(cluster, heir, heir.host(), folder, 1, 64 << 20, Duration.ofDays(1)));
                    NettyTransport operator = NettyTransport.forCaller(cluster.credentials())) {
                String id = new CatalogAdmin(operator, cluster.listing())
                        .recover(List.of(heir), true)
                        .catalogId();

                while (!Readiness.of(heir, true, operator).join()) {
                    Thread.sleep(50);
                }
                assertThat(node.jobs().status().join().leader()).isEqualTo("heir");
                assertThat(List.of(id, "another recovery's"))
                        .filteredOn(node.jobs()::isOfCatalog)
                        .containsExactly(id);
            }
        }
    }

    private static Peer bind(Socket socket, String name) throws IOException {
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return new Peer(name, "127.0.0.1", socket.getLocalPort(), "here");
    }
}
