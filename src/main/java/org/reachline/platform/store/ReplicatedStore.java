package org.reachline.platform.store;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.StoreRequest.Reply;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.slf4j.LoggerFactory;

/**
 * One node's view of the cluster's store, and its share in holding it.
 *
 * <p>A value is first synced, unseen, on two machines (on two nodes where there is one machine), and only then shown. A
 * node remembers what it has lately read or written. A slow or dead holder costs a short wait, and is then passed over
 * for a while. The next nodes in line take the place of one that cannot write, and readers follow them there.
 *
 * <p>When the nodes change, values follow by {@link OutgoingOffers}. Until one has, its new home sends readers to a node that holds it.
 */
public final class ReplicatedStore implements Store, AutoCloseable {
    /** When neither holder answers, this node is more likely the slow one, and a false miss may cost a large search. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

    /** How long one holder is waited for once the other has answered that it lacks the value. */
    private static final Duration SECOND_READ_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);

    /** After this long, a write tries no further holders. */
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(10);

    private static final Duration LATELY = Duration.ofMinutes(1);
    private static final int MOST_SEARCHED_NODES = 12;
    private static final int MAX_ENTRY_BYTES = Transport.MAX_PAYLOAD_BYTES / 2;
    private static final long RECENT_BYTES = 16 << 20;
    private static final int BYTES_PER_RECENT_ENTRY = 200;
    private static final int DISK_THREADS = 4;
    private static final int MAX_QUEUED_REQUESTS = 1024;

    private static final Duration LOOK_AT_NODES = Duration.ofMillis(100);
    private final FolderStore local;
    private final StoreNodes nodes;
    private final IncomingOffers incoming;
    private final ExecutorService offerer = ThreadPools.queueing("store-offer-", 1);
    private final RateLimiter warnings = RateLimiter.create(1.0 / 60);
    private final Cache<ByteBuffer, byte[]> recent = CacheBuilder.newBuilder()
            .maximumWeight(RECENT_BYTES)
            .<ByteBuffer, byte[]>weigher((key, value) -> key.capacity() + value.length + BYTES_PER_RECENT_ENTRY)
            .build();

    // Apart, so that reads do not queue behind syncs.
    private final ExecutorService readers = ThreadPools.refusing("store-read-", DISK_THREADS, MAX_QUEUED_REQUESTS);
    private final ExecutorService writers = ThreadPools.refusing("store-write-", DISK_THREADS, MAX_QUEUED_REQUESTS);

    private volatile boolean leaving;
    private volatile boolean handedOver;

    private ReplicatedStore(Transport transport, FolderStore local, Supplier<List<Peer>> peers) {

        this.local = local;
        nodes = new StoreNodes(transport, peers);
        incoming = new IncomingOffers(nodes, local);
    }

    /** Starts to serve other nodes. {@code peers} gives the nodes that hold values, alike on every node. */
    public static ReplicatedStore start(Transport transport, FolderStore local, Supplier<List<Peer>> peers) {
        return start(transport, local, peers, Ticker.systemTicker());
    }

    /** The clock says when values are offered. */
    static ReplicatedStore start(Transport transport, FolderStore local, Supplier<List<Peer>> peers, Ticker clock) {
        ReplicatedStore store = new ReplicatedStore(transport, local, peers);
        transport.serve(Topic.STORE, store::serve);
        store.offerer.execute(() -> store.keepOffering(new OutgoingOffers(store.nodes, local, clock)));
        return store;
    }

    private void keepOffering(OutgoingOffers offers) {
        try {
            while (!leaving) {
                offers.advance();
                Thread.sleep(LOOK_AT_NODES);
            }
            StoreHandOver handOver = new StoreHandOver(nodes, local);
            while (!handOver.advance()) {
                Thread.sleep(LOOK_AT_NODES);
            }
            handedOver = true;
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(recent.getIfPresent(ByteBuffer.wrap(key))).or(() -> {
            Optional<byte[]> value = local.get(key).or(() -> fetch(key).value());
            value.ifPresent(found -> recent.put(ByteBuffer.wrap(key), found));
            return value;
        });
    }

    @Override
    public Optional<byte[]> getLatest(byte[] key) {
        return fetch(key).value().or(() -> local.get(key));
    }

    /** Before it calls a value absent, it also asks the nodes that were silent, and those that a writer would have taken in their place. */
    @Override
    public Optional<byte[]> search(byte[] key) {
        return getLatest(key).or(() -> {
            String name = EntryNames.of(key);
            StoreLayout layout = nodes.layout();
            List<Peer> line = layout.firstInLine(name, MOST_SEARCHED_NODES);
            Reading reading = fetch(key, line, ConcurrentHashMap.newKeySet(), READ_TIMEOUT);
            if (reading.value().isEmpty()
                    && (reading.silent().containsAll(layout.homes(name))
                            || !layout.choose(
                                            name,
                                            peer -> !line.contains(peer)
                                                    || reading.silent().contains(peer))
                                    .durable())) {
                throw new StoreUnreachableException(
                        reading.silent().stream().map(Peer::name).sorted().toList());
            }
            return reading.value();
        });
    }

    @Override
    public void update(byte[] key, Function<Optional<byte[]>, byte[]> change) {
        Reading reading = fetch(key);
        if (reading.value().isPresent() || reading.silent().isEmpty()) {
            put(key, change.apply(reading.value().or(() -> local.get(key))));
        }
    }

    @Override
    public boolean put(byte[] key, byte[] value) {
        if (key.length + value.length > MAX_ENTRY_BYTES) {
            return false;
        }
        long ticket = ThreadLocalRandom.current().nextLong();
        Set<Peer> failed = new HashSet<>();
        Stopwatch time = Stopwatch.createStarted();
        do {
            StoreLayout.Choice choice = nodes.choose(key, failed);
            if (!choice.durable() || choice.holders().isEmpty()) {
                break;
            }
            if (writeToAll(choice.holders(), new StoreRequest.Stage(key, value, ticket), failed)
                    && writeToAll(choice.holders(), new StoreRequest.Publish(key, ticket), failed)) {
                recent.put(ByteBuffer.wrap(key), value);
                return true;
            }
        } while (time.elapsed().compareTo(WRITE_PATIENCE) < 0);
        if (!failed.isEmpty() && warnings.tryAcquire()) {
            LoggerFactory.getLogger(ReplicatedStore.class)
                    .warn(
                            "Too few nodes can write to the store, so some work will not be reused. These cannot: {}",
                            failed.stream().map(Peer::name).sorted().toList());
        }
        return false;
    }

    /** Takes note that a node may have stopped. If so, no read or write waits for its timeout. */
    public void doubt(Peer node) {
        nodes.doubt(node);
    }

    /** Starts to copy to other nodes the values that would else be lost with this one. It takes no offers from now on. */
    public void beginToLeave() {
        leaving = true;
    }

    /** Whether it is leaving, and the nodes that stay have all of its values that they can take. */
    public boolean isHandedOver() {
        return handedOver;
    }

    /** Whether a fault may be why a value was lately not stored or not found. Otherwise there was no room for it. */
    public boolean isDisturbed() {
        return nodes.hadTroubleWithin(LATELY);
    }

    @Override
    public void close() {
        offerer.shutdownNow();
        offerer.close();
        incoming.close();
        readers.close();
        writers.close();
    }

    /** What some nodes have told, and those that have not answered in time. */
    private record Reading(Optional<byte[]> value, Set<Peer> silent) {}

    /** Goes on to the next nodes in line only if no holder that was asked could have taken the value. */
    private Reading fetch(byte[] key) {
        Set<Peer> failing = ConcurrentHashMap.newKeySet();
        while (true) {
            List<Peer> holders = nodes.choose(key, failing).holders();
            Reading reading = fetch(key, holders, failing, SECOND_READ_TIMEOUT);
            if (reading.value().isPresent() || holders.isEmpty() || !failing.containsAll(holders)) {
                return reading;
            }
        }
    }

    private Reading fetch(byte[] key, List<Peer> holders, Set<Peer> failing, Duration afterFirstMiss) {
        Set<Peer> silent = Sets.newConcurrentHashSet(holders);
        CompletableFuture<Optional<byte[]>> value = new CompletableFuture<>();
        CompletableFuture<?>[] replies = holders.stream()
                .map(holder -> lookUp(holder, new StoreRequest.Get(key))
                        .thenAccept(reply -> reply.ifPresent(answered -> {
                            if (answered.failing()) {
                                failing.add(holder);
                            }
                            if (answered.value() != null) {
                                value.complete(Optional.of(answered.value()));
                            } else {
                                silent.remove(holder);
                                var _ = value.completeOnTimeout(
                                        Optional.empty(), afterFirstMiss.toMillis(), TimeUnit.MILLISECONDS);
                            }
                        })))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(replies).whenComplete((_, _) -> value.complete(Optional.empty()));
        return new Reading(value.join(), Set.copyOf(silent));
    }

    /** Asks a home, and then the node that it names if the value has not reached it yet. */
    private CompletableFuture<Optional<Reply>> lookUp(Peer home, StoreRequest.Get get) {
        return ask(home, get, READ_TIMEOUT)
                .thenCompose(reply -> reply.map(Reply::elsewhere)
                        .filter(holder -> !nodes.isSilent(holder))
                        .map(holder -> ask(holder, get, READ_TIMEOUT)
                                .thenApply(second -> second.filter(found -> found.value() != null)
                                        .or(() -> reply)))
                        .orElseGet(() -> CompletableFuture.completedFuture(reply)));
    }

    /** Adds the holders that did not write to the failed ones. */
    private boolean writeToAll(List<Peer> holders, StoreRequest request, Set<Peer> failed) {
        List<Peer> refusing = Maps.toMap(holders, holder -> ask(holder, request, WRITE_TIMEOUT)).entrySet().stream()
                .filter(reply -> reply.getValue().join().map(Reply::value).isEmpty())
                .map(Map.Entry::getKey)
                .toList();
        failed.addAll(refusing);
        return refusing.isEmpty();
    }

    /** Completes with nothing if the holder does not answer. */
    private CompletableFuture<Optional<Reply>> ask(Peer holder, StoreRequest request, Duration timeout) {
        return nodes.ask(holder, request, Reply.class, timeout);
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

    private Record answer(StoreRequest request) {
        return switch (request) {
            case StoreRequest.Get get -> {
                // In this order, since the offer is forgotten once the value is here.
                Peer elsewhere = incoming.holderOf(get.key());
                byte[] value = local.get(get.key()).orElse(null);
                yield new Reply(value, local.isFailing(), value == null ? elsewhere : null);
            }
            case StoreRequest.Fetch fetch ->
                new Reply(local.export(fetch.name()).orElse(null), local.isFailing());
            case StoreRequest.Offer offer -> leaving ? StoreRequest.OfferReply.REFUSAL : incoming.take(offer);
            case StoreRequest.Stage stage -> Reply.written(local.stage(stage.key(), stage.value(), stage.ticket()));
            case StoreRequest.Publish publish -> Reply.written(local.publish(publish.key(), publish.ticket()));
        };
    }
}
