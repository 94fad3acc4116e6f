package org.reachline.catalog;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** Holds up or loses some of a node's calls and of their replies, so that they also arrive out of order. */
record DelayingTransport(Transport inner, Weather weather) implements Transport {
    /** Is shared by all nodes. Thread-safe. */
    static final class Weather {
        private static final int LONGEST_DELAY_MILLIS = 600;

        private final Random random;
        volatile double delayed;
        volatile double lost;

        Weather(long seed) {
            random = new Random(seed);
        }

        /** Completes when a message arrives, which may be never. */
        private <T> CompletableFuture<T> carry(T message) {
            double chance = random.nextDouble();
            if (chance < lost) {
                return new CompletableFuture<>();
            }
            return chance < lost + delayed
                    ? new CompletableFuture<T>()
                            .completeOnTimeout(message, random.nextInt(LONGEST_DELAY_MILLIS), TimeUnit.MILLISECONDS)
                    : CompletableFuture.completedFuture(message);
        }
    }

    @Override
    public Peer self() {
        return inner.self();
    }

    @Override
    public CompletableFuture<Void> send(Peer to, Topic topic, byte[] payload) {
        var _ = weather.carry(payload).thenCompose(late -> inner.send(to, topic, late));
        return CompletableFuture.completedFuture(null);
    }

    /** A call may still arrive after its caller has given up. */
    @Override
    public CompletableFuture<byte[]> call(Peer to, Topic topic, byte[] payload, Duration timeout) {
        return weather.carry(payload)
                .thenCompose(late -> inner.call(to, topic, late, timeout))
                .thenCompose(weather::carry)
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void listen(Topic topic, Consumer<byte[]> handler) {
        inner.listen(topic, handler);
    }

    @Override
    public void serve(Topic topic, Function<byte[], CompletableFuture<byte[]>> service) {
        inner.serve(topic, service);
    }
}
