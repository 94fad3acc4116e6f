package org.reachline.explore.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** The transport of a machine that explores alone. */
final class NoLinks implements Transport {
    static final Peer SELF = new Peer("local", "", 0, "");

    @Override
    public Peer self() {
        return SELF;
    }

    @Override
    public CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload) {
        return CompletableFuture.failedFuture(new IOException("there is no node " + to.name()));
    }

    @Override
    public CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout) {
        return send(to, topic, payload).thenApply(_ -> payload);
    }

    @Override
    public void listen(Topic topic, Consumer<byte[]> handler) {}

    @Override
    public void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service) {}
}
