package org.reachline.platform.store;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** The nodes of the cluster's store, as this one sees them. One that has not answered is passed over for a while. Thread-safe. */
final class StoreNodes {
    private static final Duration SUSPICION = Duration.ofSeconds(10);
    private static final Duration PROMPT = Duration.ofMillis(200);

    private record Call(String node, CompletableFuture<byte[]> reply) {}

    private final Transport transport;
    private final Supplier<List<Peer>> peers;
    private final Cache<String, Boolean> silent =
            CacheBuilder.newBuilder().expireAfterWrite(SUSPICION).build();

    /** The calls that have no reply yet. */
    private final Set<Call> open = ConcurrentHashMap.newKeySet();

    private final Stopwatch sinceTrouble = Stopwatch.createStarted();
    private StoreLayout layout = new StoreLayout(List.of());

    StoreNodes(Transport transport, Supplier<List<Peer>> peers) {
        this.transport = transport;
        this.peers = peers;
    }

    Peer self() {
        return transport.self();
    }

    /** It is the very same until the nodes change. */
    synchronized StoreLayout layout() {
        List<Peer> now = peers.get();
        if (!layout.isOf(now)) {
            layout = new StoreLayout(now);
            noteTrouble();
        }
        return layout;
    }

    /** Also passes over the given nodes. */
    StoreLayout.Choice choose(byte[] key, Set<Peer> passedOver) {
        return layout().choose(EntryNames.of(key), peer -> isSilent(peer) || passedOver.contains(peer));
    }

    boolean isSilent(Peer peer) {
        return silent.getIfPresent(peer.name()) != null;
    }

    /** Whether no node is known, or one has been silent, or has come or gone, within this time. */
    synchronized boolean hadTroubleWithin(Duration time) {
        return layout().isOf(List.of()) || sinceTrouble.elapsed().compareTo(time) < 0;
    }

    private synchronized void noteTrouble() {
        sinceTrouble.reset().start();
    }

    /** Waits for what {@link #ask} has promised. */
    static <R> Optional<R> await(Future<Optional<R>> reply) throws InterruptedException {
        try {
            return reply.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("a request has no failure", e);
        }
    }

    /** Asks a node that may have stopped, and ends every wait for it unless it answers at once. */
    void doubt(Peer node) {
        var _ = ask(node, new StoreRequest.Get(new byte[0]), StoreRequest.Reply.class, PROMPT)
                .thenAccept(reply -> open.stream()
                        .filter(call -> reply.isEmpty() && call.node().equals(node.name()))
                        .forEach(call -> call.reply().completeExceptionally(new TimeoutException())));
    }

    /** Completes with nothing if the node does not answer. */
    <R> CompletableFuture<Optional<R>> ask(Peer node, StoreRequest request, Class<R> replyType, Duration timeout) {
        Call call = new Call(
                node.name(),
                transport.call(node, Topic.STORE, Cbor.write(request), timeout).copy());
        open.add(call);
        return call.reply()
                .whenComplete((_, _) -> open.remove(call))
                .thenApply(reply -> Optional.of(Cbor.read(reply, replyType)))
                .exceptionally(_ -> {
                    silent.put(node.name(), true);
                    noteTrouble();
                    return Optional.empty();
                });
    }
}
