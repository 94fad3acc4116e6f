package org.reachline.tools.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.cluster.node.EventLoop;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Sender;
import org.reachline.cluster.worker.NodeWorker;
import org.reachline.platform.store.Release;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;

/** A one-core node inside this process. It has real links and a real session with the leader, and a {@link SleepingEngine}. */
final class SleepingNode implements EventLoop.Handler, AutoCloseable {
    private static final long MEMORY_BYTES = 2L << 30;

    private final NettyTransport transport;
    private final EventLoop loop;
    private final NodeWorker worker;

    SleepingNode(ClusterFile cluster, int port) throws IOException {
        // On a machine of its own, the leader would try to make it a member of the catalog.
        Peer self = new Peer(
                "sleeper-" + port,
                "127.0.0.1",
                port,
                cluster.catalog().getFirst().machine());
        transport = new NettyTransport(self, new InetSocketAddress(self.host(), port), cluster.credentials());
        loop = new EventLoop(transport);
        Report.Hello hello = new Report.Hello(self, 1, MEMORY_BYTES, Release.version(), RetentionLedger.NOT_GIVEN);
        worker = new NodeWorker(hello, cluster.catalog(), port, new SleepingEngine(), loop);
        transport.converse(Topic.SCHEDULE, loop.start(this));
    }

    @Override
    public void receive(Packet packet, Sender sender) {
        switch (packet) {
            case Packet.Offer offer -> worker.receive(offer);
            case Packet.Orders orders -> worker.receive(orders);
            default -> {}
        }
    }

    @Override
    public void flush() {
        worker.flush();
    }

    @Override
    public void close() {
        loop.close();
        transport.close();
    }
}
