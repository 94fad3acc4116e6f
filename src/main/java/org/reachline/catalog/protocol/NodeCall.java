package org.reachline.catalog.protocol;

import com.google.common.base.Throwables;
import com.google.common.reflect.TypeToken;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/**
 * A call to another node.
 *
 * @param <R> the type of its reply
 */
public interface NodeCall<R> {
    Topic topic();

    default CompletableFuture<R> send(Transport transport, Peer to, Duration timeout) {
        return transport.call(to, topic(), Cbor.write(this), timeout).thenApply(reply -> Cbor.read(reply, replyType()));
    }

    /** Sends this to all nodes at once and waits, and returns the replies of those that gave one. */
    default Map<Peer, R> sendToAll(Transport transport, Collection<Peer> nodes, Duration timeout) {
        return sendToAll(transport, nodes, timeout, (_, _) -> {});
    }

    /** Also tells, on any thread, why each of the others gave none. */
    default Map<Peer, R> sendToAll(
            Transport transport, Collection<Peer> nodes, Duration timeout, BiConsumer<Peer, Throwable> onFailure) {
        Map<Peer, R> replies = new ConcurrentHashMap<>();
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> send(transport, node, timeout)
                                .thenAccept(reply -> replies.put(node, reply))
                                .exceptionally(failure -> {
                                    onFailure.accept(node, Throwables.getRootCause(failure));
                                    return null;
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return replies;
    }

    /** Sends this and waits for the reply. */
    default R call(Transport transport, Peer to, Duration timeout) throws IOException {
        try {
            return send(transport, to, timeout).join();
        } catch (CompletionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        }
    }

    @SuppressWarnings("unchecked")
    private Class<R> replyType() {
        return (Class<R>) TypeToken.of(getClass())
                .resolveType(NodeCall.class.getTypeParameters()[0])
                .getRawType();
    }
}
