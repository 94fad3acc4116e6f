package org.reachline.platform.transport;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does with each topic's messages and requests. A handler's failure touches one message. Thread-safe. */
public final class Handlers {
    private static final Logger LOG = LoggerFactory.getLogger(Handlers.class);

    private final Map<Topic, Listener> listeners = new ConcurrentHashMap<>();
    private final Map<Topic, Function<byte[], CompletableFuture<byte[]>>> services = new ConcurrentHashMap<>();

    public void listen(Topic topic, Consumer<byte[]> handler) {
        converse(topic, (payload, _) -> handler.accept(payload));
    }

    void converse(Topic topic, Listener listener) {
        listeners.put(topic, listener);
    }

    public void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service) {
        services.put(topic, service);
    }

    /** Hands over a one-way message, or drops it if nobody listens. */
    public void deliver(Topic topic, byte[] payload, WayBack wayBack) {
        try {
            listeners.getOrDefault(topic, (_, _) -> {}).hear(payload, wayBack);
        } catch (RuntimeException | StackOverflowError e) {
            LOG.warn("Dropped a message on {}", topic, e);
        }
    }

    /** Returns the reply to a request. Every error, also a reply too large to send, fails the future. */
    public CompletableFuture<byte[]> answer(Topic topic, byte[] request) {
        try {
            var service = services.get(topic);
            checkState(service != null, "nothing serves %s here", topic);
            return service.apply(request).thenApply(reply -> {
                checkState(
                        reply.length <= Transport.MAX_PAYLOAD_BYTES, "a reply of %s bytes is too large", reply.length);
                return reply;
            });
        } catch (RuntimeException | StackOverflowError e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
