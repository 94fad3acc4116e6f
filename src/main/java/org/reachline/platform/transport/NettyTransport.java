package org.reachline.platform.transport;

import com.google.common.base.Ascii;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A {@link Transport} over TCP. Its I/O threads also complete all futures.
 *
 * <p>Both ends of every link prove the cluster's secret, and links beyond loopback use TLS. Messages of one topic to
 * one peer keep their order for as long as their link lasts. Topics share neither links nor queues, and the catalog and
 * scheduling each have an I/O thread to themselves, so that no flood of other traffic costs an election or a heartbeat.
 */
public final class NettyTransport implements Transport, AutoCloseable {
    private final Peer self;
    private final Handlers handlers = new Handlers();
    private final Lane common;
    private final int port;
    private final Map<Topic, Lane> ownLanes = new EnumMap<>(Topic.class);

    /** Listens on {@code listen}, which differs from the address in {@code self} behind a proxy or for a wildcard. */
    public NettyTransport(Peer self, InetSocketAddress listen, Credentials credentials) throws IOException {
        this(self, listen, credentials, InetAddress::isLoopbackAddress);
    }

    NettyTransport(Peer self, InetSocketAddress listen, Credentials credentials, Predicate<InetAddress> mayBePlain)
            throws IOException {
        credentials.requireOperator();
        if (listen.isUnresolved()) {
            throw new IOException("cannot listen on " + listen.getHostString() + ": unknown host");
        }
        this.self = self;
        LinkEncryption encryption = new LinkEncryption(credentials, mayBePlain);
        encryption.prepareFor(listen.getAddress());
        common = new Lane("transport", self, credentials, encryption, handlers);
        for (Topic topic : LaneSwitch.MARKS.keySet()) {
            String thread = Ascii.toLowerCase(topic.name()) + "-links";
            ownLanes.put(topic, new Lane(thread, self, credentials, encryption, handlers));
        }
        port = bind(listen);
    }

    /** Returns a transport for a command that only calls nodes, and that no node calls. */
    public static NettyTransport forCaller(Credentials credentials) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        return new NettyTransport(
                new Peer("caller", loopback.getHostAddress(), 0, ""), new InetSocketAddress(loopback, 0), credentials);
    }

    /** Returns a transport that uses TLS on loopback too. */
    public static NettyTransport alwaysEncrypted(Peer self, Credentials credentials) throws IOException {
        return new NettyTransport(self, new InetSocketAddress(self.host(), self.port()), credentials, _ -> false);
    }

    @Override
    public Peer self() {
        return self;
    }

    /** Returns the port that it listens on, which the system has chosen if it was given 0. */
    public int port() {
        return port;
    }

    @Override
    public CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload) {
        return lane(topic).send(to, topic, payload);
    }

    @Override
    public CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout) {
        return lane(topic).call(to, topic, payload, timeout);
    }

    @Override
    public void listen(Topic topic, Consumer<byte[]> handler) {
        handlers.listen(topic, handler);
    }

    /** Sets a handler of a topic's one-way messages that can answer them without a link of its own. */
    public void converse(Topic topic, Listener listener) {
        handlers.converse(topic, listener);
    }

    @Override
    public void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service) {
        handlers.serve(topic, service);
    }

    /** Fails all that is under way, and waits until the port is free. Not for an I/O thread. */
    @Override
    public void close() {
        common.close();
        ownLanes.values().forEach(Lane::close);
    }

    private Lane lane(Topic topic) {
        return ownLanes.getOrDefault(topic, common);
    }

    private int bind(InetSocketAddress listen) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(common.thread())
                .channelFactory(() -> new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, Acceptor.MAX_LINKS)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Sockets.configure(channel);
                        channel.pipeline().addLast(new LaneSwitch(ownLanes));
                        common.acceptor().accept(channel);
                    }
                })
                .bind(listen)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on %s:%d: %s"
                            .formatted(
                                    listen.getHostString(),
                                    listen.getPort(),
                                    bound.cause().getMessage()),
                    bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }
}
