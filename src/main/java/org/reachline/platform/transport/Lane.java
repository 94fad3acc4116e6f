package org.reachline.platform.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.io.IOException;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.ThreadFailures;

/** One I/O thread and its links. What one lane has to do never delays another. Thread-safe. */
final class Lane {
    /** A topic takes a message while it holds less than this for all peers together. */
    private static final long TOPIC_LIMIT_BYTES = 256 << 20;

    private static final int CLOSE_SECONDS = 5;

    private interface Dispatch {
        void run(CompletableFuture<Void> sent) throws IOException;
    }

    private final Peer self;
    private final Handlers handlers;
    private final Map<Topic, AtomicLong> unsentBytes = new EnumMap<>(Topic.class);
    private final EventLoop thread;
    private final Dialer dialer;
    private final Acceptor acceptor;
    private volatile boolean closed;

    Lane(String threadName, Peer self, Credentials credentials, LinkEncryption encryption, Handlers handlers) {
        this.self = self;
        this.handlers = handlers;
        for (Topic topic : Topic.values()) {
            unsentBytes.put(topic, new AtomicLong());
        }
        thread = new IoThread(threadName);
        dialer = new Dialer(thread, credentials, encryption, this::deliver);
        acceptor = new Acceptor(self.name(), credentials, encryption, handlers, this::deliver);
        long tickMillis = Link.TICK.toMillis();
        var _ = thread.scheduleWithFixedDelay(
                ThreadFailures.reporting(() -> links().forEach(Link::tick)),
                tickMillis,
                tickMillis,
                TimeUnit.MILLISECONDS);
    }

    EventLoop thread() {
        return thread;
    }

    Acceptor acceptor() {
        return acceptor;
    }

    CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload) {
        return submit(topic, payload, sent -> {
            if (to.equals(self)) {
                sent.complete(null);
                handlers.deliver(topic, payload, answer -> {
                    var _ = send(self, topic, answer);
                });
            } else {
                dialer.link(to, topic).send(LinkFrame.message(topic, payload), sent);
            }
        });
    }

    CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        var _ = submit(topic, payload, sent -> {
                    Future<?> timer = thread.schedule(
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

    /** Fails all that is under way, and waits until the thread has ended. Not for an I/O thread. */
    synchronized void close() {
        if (!closed) {
            closed = true;
            thread.execute(() -> links().forEach(link -> link.close("this node is stopping")));
            var _ = thread.shutdownGracefully(0, CLOSE_SECONDS, TimeUnit.SECONDS)
                    .awaitUninterruptibly();
        }
    }

    private void deliver(Link link, LinkFrame message) {
        Topic topic = message.topic();
        handlers.deliver(topic, message.payload(), new WayBack() {
            @Override
            public void accept(byte[] answer) {
                var _ = submit(topic, answer, sent -> link.send(LinkFrame.message(topic, answer), sent));
            }

            @Override
            public boolean closed() {
                return link.isClosed();
            }
        });
    }

    /** Counts a payload against its topic's limit until it is sent, and dispatches it on the I/O thread. */
    private CompletableFuture<Void> submit(Topic topic, byte[] payload, Dispatch dispatch) {
        if (payload.length > Transport.MAX_PAYLOAD_BYTES) {
            return CompletableFuture.failedFuture(
                    new IOException("a message of " + payload.length + " bytes is too large"));
        }
        CompletableFuture<Void> sent = new CompletableFuture<>();
        AtomicLong unsent = requireNonNull(unsentBytes.get(topic));
        long weight = LinkFrame.weight(payload);
        var _ = sent.whenComplete((_, _) -> unsent.addAndGet(-weight));
        try {
            if (unsent.getAndAdd(weight) >= TOPIC_LIMIT_BYTES) {
                throw new IOException("too many " + topic + " messages are waiting to be sent");
            }
            thread.execute(() -> {
                try {
                    checkState(!closed, "this node is stopping");
                    dispatch.run(sent);
                } catch (IOException | RuntimeException | OutOfMemoryError e) {
                    sent.completeExceptionally(e);
                } catch (Error e) {
                    ThreadFailures.report(e);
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
}
