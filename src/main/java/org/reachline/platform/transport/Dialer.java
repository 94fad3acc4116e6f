package org.reachline.platform.transport;

import com.google.common.net.InetAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.reachline.platform.concurrent.ThreadStarter;

/**
 * A lane's outgoing links: one for each peer and topic, so that no topic waits behind another. A link is opened on
 * first use, and again on the first use after it broke. Runs on the I/O thread.
 */
final class Dialer {
    /** Past this many, the link that has been idle longest closes. */
    private static final int MAX_LINKS = 4096;

    /** Leaves out the peer's machine, which the connection file and the peer itself may label differently. */
    private record Route(String name, String host, int port, Topic topic) {}

    private final EventLoop ioThread;
    private final Credentials credentials;
    private final LinkEncryption encryption;
    private final BiConsumer<Link, LinkFrame> onMessage;

    /** Ordered from the least recently used. */
    private final Map<Route, OutgoingLink> links = new LinkedHashMap<>(16, 0.75f, true);

    Dialer(
            EventLoop ioThread,
            Credentials credentials,
            LinkEncryption encryption,
            BiConsumer<Link, LinkFrame> onMessage) {
        this.ioThread = ioThread;
        this.credentials = credentials;
        this.encryption = encryption;
        this.onMessage = onMessage;
    }

    OutgoingLink link(Peer peer, Topic topic) throws IOException {
        Route route = new Route(peer.name(), peer.host(), peer.port(), topic);
        OutgoingLink known = links.get(route);
        if (known != null) {
            return known;
        }
        if (links.size() >= MAX_LINKS) {
            links.values().stream()
                    .filter(OutgoingLink::isIdle)
                    .findFirst()
                    .orElseThrow(() -> new IOException("all " + MAX_LINKS + " links of this node are busy"))
                    .close("its place is needed");
        }
        OutgoingLink link = new OutgoingLink(peer, topic, onMessage, () -> links.remove(route));
        links.put(route, link);
        var _ = resolve(peer.host())
                .thenAcceptAsync(address -> connect(link, route, address), ioThread)
                .exceptionallyAsync(
                        failure -> {
                            link.close(failure);
                            return null;
                        },
                        ioThread);
        return link;
    }

    List<Link> links() {
        return List.copyOf(links.values());
    }

    /** Looks a name up on another thread, since that may block for seconds. */
    private static CompletableFuture<InetAddress> resolve(String host) {
        if (InetAddresses.isInetAddress(host)) {
            return CompletableFuture.completedFuture(InetAddresses.forString(host));
        }
        CompletableFuture<InetAddress> address = new CompletableFuture<>();
        ThreadStarter.start("resolve " + host, () -> {
            try {
                address.complete(InetAddress.getByName(host));
            } catch (UnknownHostException e) {
                address.completeExceptionally(e);
            }
        });
        return address;
    }

    private void connect(OutgoingLink link, Route route, InetAddress address) {
        if (link.isClosed()) {
            return;
        }
        var _ = new Bootstrap()
                .group(ioThread)
                .channelFactory(() -> new NioSocketChannel())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Sockets.configure(channel);
                        encryption.secureOutgoing(channel, address);
                        Byte mark = LaneSwitch.MARKS.get(route.topic());
                        if (mark != null) {
                            channel.pipeline().addFirst(LaneSwitch.request(mark));
                        }
                        channel.pipeline()
                                .addLast(new Handshake(credentials, Handshake.Role.DIALER, route.name()), link);
                    }
                })
                .connect(address, route.port())
                .addListener(connected -> {
                    if (!connected.isSuccess()) {
                        link.close(connected.cause());
                    }
                });
    }
}
