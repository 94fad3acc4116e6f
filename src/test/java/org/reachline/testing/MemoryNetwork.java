package org.reachline.testing;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.platform.transport.Handlers;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.ServiceFailure;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/**
 * Transports that deliver within this process, and whose links a test can cut. Each node's handlers run on its own
 * thread, in the order of arrival. Thread-safe.
 */
public final class MemoryNetwork implements AutoCloseable {
    private record Direction(String from, String to) {}

    private final Map<String, Endpoint> nodes = new ConcurrentHashMap<>();
    private volatile boolean byPort;
    private final Set<Direction> cuts = ConcurrentHashMap.newKeySet();
    private final Set<String> isolated = ConcurrentHashMap.newKeySet();

    /** Returns the peer that {@link #join(String)} gives a name: each on a machine of its own. */
    public static Peer peer(String name) {
        return new Peer(name, "memory", 1, name);
    }

    public Transport join(String name) {
        return join(peer(name));
    }

    /** Adds a node, in place of any earlier one of its name. */
    public Transport join(Peer peer) {
        leave(peer.name());
        Endpoint node = new Endpoint(peer);
        nodes.put(peer.name(), node);
        return node;
    }

    /** Removes a node as a crash would: its transport sends and gets nothing more, and calls to it fail. */
    public void leave(String name) {
        Endpoint node = nodes.remove(name);
        if (node != null) {
            node.thread.shutdownNow();
            node.openReplies.values().forEach(reply -> reply.completeExceptionally(new IOException(name + " is down")));
        }
    }

    /** Silently loses all that one node sends to another, replies included. */
    public void cut(String from, String to) {
        cuts.add(new Direction(from, to));
    }

    /** Silently loses all that a node sends to others, and all that they send to it. */
    public void isolate(String name) {
        isolated.add(name);
    }

    /** Has a node reached only at its own port. Otherwise its name is enough. */
    public void routeByPort() {
        byPort = true;
    }

    public void heal() {
        cuts.clear();
        isolated.clear();
    }

    @Override
    public void close() {
        nodes.keySet().forEach(this::leave);
    }

    private final class Endpoint implements Transport {
        private final Peer self;
        private final Handlers handlers = new Handlers();
        private final Map<Object, CompletableFuture<byte[]>> openReplies = new ConcurrentHashMap<>();
        private final ExecutorService thread;

        Endpoint(Peer self) {
            this.self = self;
            thread = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                    .daemon()
                    .name("transport-" + self.name())
                    .factory());
        }

        @Override
        public Peer self() {
            return self;
        }

        @Override
        public CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload) {
            return carry(to, payload, receiver -> receiver.handlers.deliver(topic, payload, _ -> {}));
        }

        @Override
        public CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            var _ = carry(to, payload, receiver -> receiver.answer(this, topic, payload, reply))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            reply.completeExceptionally(failure);
                        }
                    });
            return reply.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        }

        @Override
        public void listen(Topic topic, Consumer<byte[]> handler) {
            handlers.listen(topic, handler);
        }

        @Override
        public void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service) {
            handlers.serve(topic, service);
        }

        private void answer(Endpoint caller, Topic topic, byte[] request, CompletableFuture<byte[]> reply) {
            Object call = new Object();
            openReplies.put(call, reply);
            var _ = reply.whenComplete((_, _) -> openReplies.remove(call));
            var _ = handlers.answer(topic, request).whenComplete((payload, failure) -> {
                var _ = carry(caller.self, request, _ -> {
                    if (failure == null) {
                        reply.complete(payload);
                    } else {
                        reply.completeExceptionally(new ServiceFailure(
                                self, Throwables.getRootCause(failure).toString()));
                    }
                });
            });
        }

        private CompletableFuture<Void> carry(Peer to, byte[] payload, Consumer<Endpoint> arrival) {
            try {
                Endpoint receiver = Optional.ofNullable(nodes.get(to.name()))
                        .filter(node -> !byPort || node.self().port() == to.port())
                        .orElse(null);
                checkState(
                        receiver != null && !thread.isShutdown(),
                        "the link from %s to %s is down",
                        self.name(),
                        to.name());
                checkArgument(payload.length <= MAX_PAYLOAD_BYTES, "the message is too large");
                if (reaches(to.name())) {
                    receiver.thread.execute(() -> arrival.accept(receiver));
                }
                return CompletableFuture.completedFuture(null);
            } catch (RuntimeException e) {
                return CompletableFuture.failedFuture(new IOException(e.getMessage()));
            }
        }

        private boolean reaches(String other) {
            return other.equals(self.name())
                    || !(isolated.contains(self.name())
                            || isolated.contains(other)
                            || cuts.contains(new Direction(self.name(), other)));
        }
    }
}
