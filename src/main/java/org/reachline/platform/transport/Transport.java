package org.reachline.platform.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Messages between nodes, this one included. Thread-safe, and no method blocks.
 *
 * <p>A message arrives whole and at most once. It may be lost when a link breaks or its bounded queue is full. Handlers
 * run on an I/O thread and must not block. Payload arrays are handed over, and not changed afterwards.
 */
public interface Transport {
    int MAX_PAYLOAD_BYTES = 64 << 20;

    Peer self();

    /** Sends one way. The future completes when the bytes have left this process, and fails if they cannot. */
    CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload);

    /** Sends a request. The future fails when the link breaks, the service fails or the time is up. */
    CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout);

    /** Sets the handler of a topic's one-way messages. */
    void listen(Topic topic, Consumer<byte[]> handler);

    /** Sets the handler of a topic's requests. */
    void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service);
}
