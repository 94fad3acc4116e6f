package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.protocol.Channel;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.SessionFrame;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.testing.ReservedPorts;

/** A message that is null, or lacks its parts, costs a node nothing. */
@Timeout(120)
class MalformedMessagesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Test
    void aNodeOutlivesAnEmptyMessageOfEveryKindOnEveryTopic(@TempDir Path data) throws Exception {
        Peer peer = peer("node");
        Peer sender = peer("sender");
        ClusterFile cluster = ClusterFile.create(List.of(peer));
        Node.formCatalog(cluster, data);
        try (Node node =
                        Node.start(new NodeConfig(cluster, peer, peer.host(), data, 1, 256 << 20, Duration.ofDays(1)));
                NettyTransport transport = new NettyTransport(
                        sender, new InetSocketAddress(sender.host(), sender.port()), cluster.credentials())) {
            awaitService(node);
            for (Topic topic : Topic.values()) {
                for (byte[] message : emptyMessages()) {
                    transport.send(peer, topic, message).join();
                    transport
                            .call(peer, topic, message, PATIENCE)
                            .exceptionally(_ -> message)
                            .join();
                }
            }

            awaitService(node);
            assertThat(node.jobs().metrics().join()).contains("reachline_nodes 1.0");
        }
    }

    @Test
    void aFrameThatAcknowledgesWhatWasNeverSentIsDropped() {
        SessionFrame<LeaderOrder> frame =
                new SessionFrame<>(1, 7, 0, List.of(new LeaderOrder.DropJob(new DriverId("j", 1))));

        assertThat(new Channel<Report>(1, 1).receive(frame, 0)).isEmpty();
    }

    private static List<byte[]> emptyMessages() throws ClassNotFoundException {
        List<byte[]> messages = new ArrayList<>(List.of(new byte[] {(byte) 0xf6}, Cbor.write(Map.of()), new byte[0]));
        for (Class<?> family : List.of(
                Packet.class,
                ClientRequest.class,
                Class.forName("org.reachline.platform.store.StoreRequest"),
                org.reachline.catalog.protocol.CatalogRequest.class)) {
            for (Class<?> kind : family.getPermittedSubclasses()) {
                messages.add(Cbor.write(Map.of("@type", kind.getSimpleName())));
            }
        }
        return messages;
    }

    private static void awaitService(Node node) throws InterruptedException {
        while (!node.jobs()
                .status()
                .handle((status, _) -> status != null && status.nodes().size() == 1)
                .join()) {
            Thread.sleep(50);
        }
    }

    private static Peer peer(String name) {
        return new Peer(name, "127.0.0.1", ReservedPorts.take(2), "here");
    }
}
