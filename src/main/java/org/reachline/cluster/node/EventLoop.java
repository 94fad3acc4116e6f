package org.reachline.cluster.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.reachline.cluster.protocol.Environment;
import org.reachline.cluster.protocol.Packet;
import org.reachline.store.Cbor;
import org.reachline.transport.Listener;
import org.reachline.transport.Peer;
import org.reachline.transport.Topic;
import org.reachline.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real environment: one thread that runs a node's {@link Roles}, the system's clocks, and the transport. */
final class EventLoop implements Environment, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final long TICK_MILLIS = 100;

    /** Past this backlog, packets are dropped and requests turned away. All other events follow from those two. */
    private static final int MOST_EVENTS = 20_000;

    private final Transport transport;
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final long startNanos = System.nanoTime();
    private Optional<Thread> thread = Optional.empty();
    private volatile boolean closed;

    EventLoop(Transport transport) {
        this.transport = transport;
    }

    /** Starts the thread, and returns what passes packets to it. */
    Listener start(Roles roles) {
        thread = Optional.of(Thread.ofPlatform().daemon().name("node").start(() -> run(roles)));
        return (payload, wayBack) -> {
            if (!overloaded()) {
                execute(() ->
                        roles.receive(Cbor.read(payload, Packet.class), answer -> wayBack.accept(Cbor.write(answer))));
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
        var _ = transport.send(to, Topic.SCHEDULE, Cbor.write(packet));
    }

    @Override
    public void close() {
        closed = true;
        thread.ifPresent(Uninterruptibles::joinUninterruptibly);
    }

    private void run(Roles roles) {
        List<Runnable> batch = new ArrayList<>();
        for (long tickAtMillis = 0; !closed; batch.clear()) {
            try {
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
            batch.forEach(EventLoop::runAlone);
        }
    }

    /** One bad packet, or a heap that a model has filled for a moment, must not silence the node. */
    private static void runAlone(Runnable event) {
        try {
            event.run();
        } catch (RuntimeException | OutOfMemoryError failure) {
            LOG.error("An event failed", failure);
        }
    }
}
