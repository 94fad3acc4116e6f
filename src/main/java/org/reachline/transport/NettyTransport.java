package org.reachline.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Transport} over TCP, on one I/O thread, which also completes all futures.
 *
 * <p>Both ends of every link prove the cluster's secret, and links beyond loopback use TLS. Messages of one topic to
 * one peer keep their order for as long as their link lasts. Topics share neither links nor queues.
 */
public final class NettyTransport implements Transport, AutoCloseable {
    /** A topic takes a message while it holds less than this for all peers together. */
    private static final long TOPIC_LIMIT_BYTES = 256 << 20;

    private static final int CLOSE_SECONDS = 5;

    private final Peer self;
    private final Handlers handlers = new Handlers();
    private final Map<Topic, AtomicLong> unsentBytes = new EnumMap<>(Topic.class);
    private final EventLoop ioThread;
    private final Dialer dialer;
    private final Acceptor acceptor;
    private volatile boolean closed;

    /** Listens on {@code listen}, which differs from the address in {@code self} behind a proxy or for a wildcard. */
    public NettyTransport(Peer self, InetSocketAddress listen, Credentials credentials) throws IOException {
        this(self, listen, credentials, InetAddress::isLoopbackAddress);
    }

    NettyTransport(Peer self, InetSocketAddress listen, Credentials credentials, Predicate<InetAddress> mayBePlain)
            throws IOException {
        if (listen.isUnresolved()) {
            throw new IOException("cannot listen on " + listen.getHostString() + ": unknown host");
        }
        this.self = self;
        for (Topic topic : Topic.values()) {
            unsentBytes.put(topic, new AtomicLong());
        }
        LinkEncryption encryption = new LinkEncryption(credentials, mayBePlain);
        encryption.prepareFor(listen.getAddress());
        ioThread = Sockets.newIoThread();
        dialer = new Dialer(ioThread, credentials, encryption);
        acceptor = new Acceptor(self.name(), credentials, encryption, handlers);
        bind(listen);
        long tickMillis = Link.TICK.toMillis();
        var _ = ioThread.scheduleWithFixedDelay(
                () -> links().forEach(Link::tick), tickMillis, tickMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns a transport for a command that only calls nodes, and that no node calls. */
    public static NettyTransport forCaller(Credentials credentials) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        return new NettyTransport(
                new Peer("caller", loopback.getHostAddress(), 0, ""), new InetSocketAddress(loopback, 0), credentials);
    }

    @Override
    public Peer self() {
        return self;
    }

    @Override
    public CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload) {
        return submit(topic, payload, sent -> {
            if (to.equals(self)) {
                sent.complete(null);
                handlers.deliver(topic, payload);
            } else {
                dialer.link(to, topic).send(payload, sent);
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        var _ = submit(topic, payload, sent -> {
                    Future<?> timer = ioThread.schedule(
                            () -> reply.completeExceptionally(new TimeoutException(
                                    "no reply from " + to.name() + " in " + timeout.toMillis() + " ms")),
                            timeout.toMillis(),
                            TimeUnit.MILLISECONDS);
                    var _ = reply.whenComplete((_, _) -> timer.cancel(false));
                    if (to.equals(self)) {
                        sent.complete(null);
                        var _ = handlers.answer(topic, payload)
                                .thenAccept(reply::complete)
                                .exceptionally(failure -> fail(reply, failure));
                    } else {
                        dialer.link(to, topic).call(payload, sent, reply);
                    }
                })
                .exceptionally(failure -> fail(reply, failure));
        return reply;
    }

    @Override
    public void listen(Topic topic, Consumer<byte[]> handler) {
        handlers.listen(topic, handler);
    }

    @Override
    public void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service) {
        handlers.serve(topic, service);
    }

    /** Fails all that is under way, and waits until the port is free. Not for the I/O thread. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            ioThread.execute(() -> links().forEach(link -> link.close("this node is stopping")));
            var _ = ioThread.shutdownGracefully(0, CLOSE_SECONDS, TimeUnit.SECONDS)
                    .awaitUninterruptibly();
        }
    }

    private interface Dispatch {
        void run(CompletableFuture<Void> sent) throws IOException;
    }

    /** Counts a payload against its topic's limit until it is sent, and dispatches it on the I/O thread. */
    private CompletableFuture<Void> submit(Topic topic, byte[] payload, Dispatch dispatch) {
        if (payload.length > MAX_PAYLOAD_BYTES) {
            return CompletableFuture.failedFuture(
                    new IOException("a message of " + payload.length + " bytes is too large"));
        }
        CompletableFuture<Void> sent = new CompletableFuture<>();
        AtomicLong unsent = requireNonNull(unsentBytes.get(topic));
        long weight = Frame.weight(payload);
        var _ = sent.whenComplete((_, _) -> unsent.addAndGet(-weight));
        try {
            if (unsent.getAndAdd(weight) >= TOPIC_LIMIT_BYTES) {
                throw new IOException("too many " + topic + " messages are waiting to be sent");
            }
            ioThread.execute(() -> {
                try {
                    checkState(!closed, "this node is stopping");
                    dispatch.run(sent);
                } catch (IOException | RuntimeException e) {
                    sent.completeExceptionally(e);
                }
            });
        } catch (IOException | RejectedExecutionException e) {
            sent.completeExceptionally(e);
        }
        return sent;
    }

    private static @Nullable Void fail(CompletableFuture<?> future, Throwable failure) {
        future.completeExceptionally(failure);
        return null;
    }

    private List<Link> links() {
        return Stream.concat(dialer.links().stream(), acceptor.links().stream()).toList();
    }

    private void bind(InetSocketAddress listen) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(ioThread)
                .channelFactory(() -> new NioServerSocketChannel())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, Acceptor.MAX_LINKS)
                .childHandler(acceptor)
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
    }
}
