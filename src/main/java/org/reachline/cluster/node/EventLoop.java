package org.reachline.cluster.node;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Sender;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.memory.OldGeneration;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Listener;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.PortProbe;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.platform.transport.WayBack;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real environment: one thread that runs a node's {@link Roles}, the system's clocks, and the transport.
 *
 * <p>An event that throws may have left the roles half changed. It ends the thread, and with it the node.
 */
public final class EventLoop implements ClusterEnvironment, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final long TICK_MILLIS = 100;

    /** Past this backlog, packets are dropped and requests turned away. All other events follow from those two. */
    private static final int MOST_EVENTS = 20_000;

    /** A larger packet would hold up the other links of its I/O thread. */
    private static final int MOST_BYTES_READ_AHEAD = 64 << 10;

    private final BiFunction<Peer, byte[], CompletableFuture<Void>> post;
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final OldGeneration heap = new OldGeneration();
    private final long startNanos = System.nanoTime();
    private Optional<Thread> thread = Optional.empty();
    private volatile boolean closed;

    /** Whether so many nodes speak to this one that the I/O threads decode their packets. */
    private volatile boolean crowded;

    /** What the thread runs. */
    public interface Handler {
        void receive(Packet packet, Sender sender);

        /** Is called about ten times a second. */
        default void tick() {}

        /** Is called after each batch of events, and after each tick. */
        void flush();

        /** Returns for how long the next events are to gather. To wake for each of thousands a second costs more than to handle them. */
        default long restMillis() {
            return 0;
        }
    }

    private record LinkSender(WayBack wayBack) implements Sender {
        @Override
        public void answer(Packet packet) {
            wayBack.accept(Cbor.write(packet));
        }

        @Override
        public boolean broken() {
            return wayBack.closed();
        }
    }

    public EventLoop(Transport transport) {
        this((to, packet) -> transport.send(to, Topic.SCHEDULE, packet));
    }

    EventLoop(BiFunction<Peer, byte[], CompletableFuture<Void>> post) {
        this.post = post;
    }

    /** Starts the thread, and returns what passes packets to it. */
    public Listener start(Handler roles) {
        thread = Optional.of(Thread.ofPlatform().daemon().name("node").start(() -> run(roles)));
        return (payload, wayBack) -> {
            if (!overloaded()) {
                Supplier<Optional<Packet>> decoded = Suppliers.memoize(() -> read(payload));
                if (crowded && payload.length <= MOST_BYTES_READ_AHEAD) {
                    var _ = decoded.get();
                }
                execute(() -> decoded.get().ifPresent(packet -> roles.receive(packet, new LinkSender(wayBack))));
            }
        };
    }

    boolean overloaded() {
        return events.size() >= MOST_EVENTS;
    }

    @Override
    public void execute(Runnable action) {
        events.add(action);
    }

    @Override
    public long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void send(Peer to, Packet packet) {
        var _ = deliver(to, packet);
    }

    /** Completes once the packet has left this process. Any thread may call it. */
    CompletableFuture<Void> deliver(Peer to, Packet packet) {
        return post.apply(to, Cbor.write(packet));
    }

    @Override
    public CompletableFuture<Boolean> isListening(Peer node) {
        return CompletableFuture.supplyAsync(
                () -> PortProbe.isListening(node.host(), node.port()), ThreadStarter::startVirtual);
    }

    @Override
    public boolean heapFull() {
        return heap.full();
    }

    @Override
    public CompletableFuture<Void> pauseChecks(Duration longest) {
        return Interruption.pauseAll(longest);
    }

    @Override
    public void close() {
        closed = true;
        thread.ifPresent(Uninterruptibles::joinUninterruptibly);
    }

    private void run(Handler roles) {
        List<Runnable> batch = new ArrayList<>();
        for (long tickAtMillis = 0; !closed; batch.clear()) {
            try {
                crowded = roles.restMillis() > 0;
                TimeUnit.MILLISECONDS.sleep(roles.restMillis());
                Optional.ofNullable(events.poll(tickAtMillis - nowMillis(), TimeUnit.MILLISECONDS))
                        .ifPresent(batch::add);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return;
            }
            events.drainTo(batch);
            if (nowMillis() >= tickAtMillis) {
                tickAtMillis = nowMillis() + TICK_MILLIS;
                batch.add(roles::tick);
            }
            batch.add(roles::flush);
            batch.forEach(Runnable::run);
        }
    }

    /** A packet that cannot be read has changed nothing and is not acknowledged, so it is as good as lost on the way. */
    private static Optional<Packet> read(byte[] payload) {
        try {
            return Optional.of(Cbor.readMessage(payload, Packet.class));
        } catch (UncheckedIOException | OutOfMemoryError | StackOverflowError failure) {
            LOG.warn("Dropped a packet that cannot be read: {}", failure.toString());
            return Optional.empty();
        }
    }
}
