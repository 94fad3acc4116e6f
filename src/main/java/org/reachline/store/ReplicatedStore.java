package org.reachline.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.reachline.concurrent.ThreadPools;
import org.reachline.store.StoreRequest.Reply;
import org.reachline.transport.Peer;
import org.reachline.transport.Topic;
import org.reachline.transport.Transport;

/**
 * One node's view of the cluster's store, and its share in holding it.
 *
 * <p>A value is first synced, unseen, on two machines (on two nodes where there is one machine), and only then shown. A
 * node remembers what it has lately read or written. A slow or dead holder costs a short wait, and is then passed over
 * for a while.
 */
public final class ReplicatedStore implements Store, AutoCloseable {
    /** When neither holder answers, this node is more likely the slow one, and a false miss may cost a large search. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

    /** How long one holder is waited for once the other has answered that it lacks the value. */
    private static final Duration SECOND_READ_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ENTRY_BYTES = Transport.MAX_PAYLOAD_BYTES / 2;
    private static final int WRITE_ATTEMPTS = 2;
    private static final long RECENT_BYTES = 16 << 20;
    private static final int BYTES_PER_RECENT_ENTRY = 200;
    private static final int DISK_THREADS = 4;
    private static final int MAX_QUEUED_REQUESTS = 1024;

    private final Transport transport;
    private final FolderStore local;
    private final Homes homes;
    private final Cache<ByteBuffer, byte[]> recent = CacheBuilder.newBuilder()
            .maximumWeight(RECENT_BYTES)
            .<ByteBuffer, byte[]>weigher((key, value) -> key.capacity() + value.length + BYTES_PER_RECENT_ENTRY)
            .build();

    // Apart, so that reads do not queue behind syncs.
    private final ExecutorService readers = ThreadPools.refusing("store-read-", DISK_THREADS, MAX_QUEUED_REQUESTS);
    private final ExecutorService writers = ThreadPools.refusing("store-write-", DISK_THREADS, MAX_QUEUED_REQUESTS);

    private ReplicatedStore(Transport transport, FolderStore local, Supplier<List<Peer>> peers) {
        this.transport = transport;
        this.local = local;
        this.homes = new Homes(peers);
    }

    /** Starts to serve other nodes. {@code peers} gives the nodes that hold values, alike on every node. */
    public static ReplicatedStore start(Transport transport, FolderStore local, Supplier<List<Peer>> peers) {
        ReplicatedStore store = new ReplicatedStore(transport, local, peers);
        transport.serve(Topic.STORE, store::serve);
        return store;
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(recent.getIfPresent(ByteBuffer.wrap(key))).or(() -> {
            Optional<byte[]> value = local.get(key).or(() -> fetch(key));
            value.ifPresent(found -> recent.put(ByteBuffer.wrap(key), found));
            return value;
        });
    }

    @Override
    public Optional<byte[]> getLatest(byte[] key) {
        return fetch(key).or(() -> local.get(key));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        for (int attempt = 0; attempt < WRITE_ATTEMPTS && key.length + value.length <= MAX_ENTRY_BYTES; attempt++) {
            Homes.Choice choice = homes.choose(key);
            if (!choice.durable() || choice.holders().isEmpty()) {
                return;
            }
            long ticket = ThreadLocalRandom.current().nextLong();
            if (writeToAll(choice.holders(), new StoreRequest.Stage(key, value, ticket))) {
                if (writeToAll(choice.holders(), new StoreRequest.Publish(key, ticket))) {
                    recent.put(ByteBuffer.wrap(key), value);
                }
                return;
            }
        }
    }

    @Override
    public void close() {
        readers.close();
        writers.close();
    }

    private Optional<byte[]> fetch(byte[] key) {
        CompletableFuture<Optional<byte[]>> value = new CompletableFuture<>();
        CompletableFuture<?>[] replies = homes.choose(key).holders().stream()
                .map(holder -> ask(holder, new StoreRequest.Get(key), READ_TIMEOUT)
                        .thenAccept(reply -> reply.ifPresent(answered -> {
                            if (answered.value() != null) {
                                value.complete(Optional.of(answered.value()));
                            } else {
                                var _ = value.completeOnTimeout(
                                        Optional.empty(), SECOND_READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                            }
                        })))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(replies).whenComplete((_, _) -> value.complete(Optional.empty()));
        return value.join();
    }

    private boolean writeToAll(List<Peer> holders, StoreRequest request) {
        List<CompletableFuture<Optional<Reply>>> replies = holders.stream()
                .map(holder -> ask(holder, request, WRITE_TIMEOUT))
                .toList();
        return replies.stream().allMatch(reply -> reply.join().map(Reply::value).isPresent());
    }

    /** Completes with nothing if the holder does not answer. */
    private CompletableFuture<Optional<Reply>> ask(Peer holder, StoreRequest request, Duration timeout) {
        return transport
                .call(holder, Topic.STORE, Cbor.write(request), timeout)
                .thenApply(reply -> Optional.of(Cbor.read(reply, Reply.class)))
                .exceptionally(_ -> {
                    homes.suspect(holder);
                    return Optional.empty();
                });
    }

    private CompletableFuture<byte[]> serve(byte[] payload) {
        try {
            StoreRequest request = Cbor.read(payload, StoreRequest.class);
            return CompletableFuture.supplyAsync(
                    () -> Cbor.write(answer(request)), request instanceof StoreRequest.Get ? readers : writers);
        } catch (RejectedExecutionException | UncheckedIOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Reply answer(StoreRequest request) {
        return switch (request) {
            case StoreRequest.Get get -> new Reply(local.get(get.key()).orElse(null));
            case StoreRequest.Stage stage -> Reply.written(local.stage(stage.key(), stage.value(), stage.ticket()));
            case StoreRequest.Publish publish -> Reply.written(local.publish(publish.key(), publish.ticket()));
        };
    }
}
