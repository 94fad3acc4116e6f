package org.reachline.catalog.leftover;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in merging: it offers and serves its own leftovers, and collects the others' while it leads. */
public final class LeftoverExchange implements Leftovers, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeftoverExchange.class);
    private static final int MOST_WAITING_CALLS = 64;

    /** For how long a new leader waits for a member's offer. All members have just answered the founder. */
    private static final Duration MEMBER_PATIENCE = Duration.ofSeconds(5);

    /** The same for a former member, whose machine may be gone for good. */
    private static final Duration FORMER_PATIENCE = Duration.ofSeconds(1);

    /** The same after a mere change of leader. The last one is likely to be the silent node. */
    private static final Duration FAILOVER_PATIENCE = Duration.ofMillis(100);

    /** The same for a node that answers, but whose disk has yet to set a copy aside. That disk may hang for good. */
    private static final Duration DISK_PATIENCE = Duration.ofSeconds(30);

    private static final Duration POLL = Duration.ofMillis(50);

    /** A leader that comes within this time of another takes over from it. */
    private static final Duration FAILOVER = Duration.ofSeconds(10);

    private final Transport transport;
    private final LeftoverCopies copies;
    private final BooleanSupplier followsLeader;
    private final HeldLeftovers held;
    private final LeftoverReader reader;
    private final LeftoverOffers offers;
    private final ExecutorService calls = ThreadPools.refusing("leftover-calls-", 1, MOST_WAITING_CALLS);
    private final ExecutorService reads = ThreadPools.refusing("leftover-reads-", 1, MOST_WAITING_CALLS);
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile long followedAtNanos = System.nanoTime() - FAILOVER.toNanos();

    private LeftoverExchange(Transport transport, LeftoverCopies copies, BooleanSupplier followsLeader) {
        this.transport = transport;
        this.copies = copies;
        this.followsLeader = followsLeader;
        offers = new LeftoverOffers(id -> copies.lineage().covers(id));
        held = new HeldLeftovers(transport.self(), copies);
        reader = new LeftoverReader(held, copies);
    }

    /** Serves {@link Topic#LEFTOVERS}. The supplier tells whether another member leads this one's group. */
    public static LeftoverExchange start(Transport transport, LeftoverCopies copies, BooleanSupplier followsLeader) {
        LeftoverExchange exchange = new LeftoverExchange(transport, copies, followsLeader);
        transport.serve(
                Topic.LEFTOVERS,
                bytes -> CompletableFuture.completedFuture(bytes)
                        .thenComposeAsync(exchange::answer, exchange.calls)
                        .thenApply(Cbor::write));
        ThreadStarter.start("leftover-offers", exchange::keepOffering);
        return exchange;
    }

    /** Asks nodes for their leftovers, and returns those of the nodes that answer in time. Blocks. */
    public static List<Leftover> ask(Transport transport, Collection<Peer> nodes) {
        LeftoverOffers answers = new LeftoverOffers(_ -> true);
        answers.gather(transport, nodes, _ -> MEMBER_PATIENCE);
        return answers.leftovers();
    }

    /** Asks one node for its leftovers. Blocks. */
    public static List<Leftover> heldBy(Transport transport, Peer holder) throws IOException {
        return new LeftoverCall.AskForOffer()
                .call(transport, holder, MEMBER_PATIENCE)
                .leftovers();
    }

    /** Has a node offer one of its leftovers as this catalog's. Blocks. */
    public static void accept(Transport transport, Peer holder, Leftover leftover) throws IOException {
        var _ = new LeftoverCall.Accept(leftover.handle()).call(transport, holder, MEMBER_PATIENCE);
    }

    @Override
    public CompletableFuture<Void> collect(LeftoverMerger merger, List<Peer> members, CompletableFuture<?> leadEnded) {
        boolean failover = System.nanoTime() - followedAtNanos < FAILOVER.toNanos();
        LeftoverCollector collector = new LeftoverCollector(transport, offers, merger, leadEnded);
        CompletableFuture<Void> tried = new CompletableFuture<>();
        ThreadStarter.start("leftover-merges", () -> {
            offers.gather(
                    transport,
                    copies.nodes(),
                    failover
                            ? _ -> FAILOVER_PATIENCE
                            : node -> members.stream().map(Peer::name).anyMatch(node.name()::equals)
                                    ? MEMBER_PATIENCE
                                    : FORMER_PATIENCE);
            awaitFurtherCopies(leadEnded);
            collector.mergeWaiting();
            tried.complete(null);
            collector.mergeUntilLeadEnds();
        });
        return tried;
    }

    @Override
    public List<Leftover> known() {
        return offers.leftovers();
    }

    /** Waits a little for a deletion that is under way, since the folder may be used again at once. */
    @Override
    public void close() {
        closed.countDown();
        calls.shutdown();
        MoreExecutors.shutdownAndAwaitTermination(reads, Duration.ofSeconds(4));
    }

    private void awaitFurtherCopies(CompletableFuture<?> leadEnded) {
        Stopwatch time = Stopwatch.createStarted();
        while (!offers.withMore().isEmpty()
                && !leadEnded.isDone()
                && time.elapsed().compareTo(DISK_PATIENCE) < 0) {
            Uninterruptibles.sleepUninterruptibly(POLL);
            offers.gather(transport, offers.withMore(), _ -> MEMBER_PATIENCE);
        }
    }

    private CompletableFuture<Object> answer(byte[] bytes) {
        return switch (Cbor.readMessage(bytes, LeftoverCall.class)) {
            case LeftoverCall.Offer offer -> {
                offers.note(offer);
                yield CompletableFuture.completedFuture(true);
            }
            case LeftoverCall.AskForOffer _ -> attempt(held::offer, Runnable::run);
            case LeftoverCall.ListKeys(String handle, String prefix, String after) ->
                attempt(() -> reader.open(handle).fingerprintPage(prefix, after), reads);
            case LeftoverCall.ReadValues call ->
                attempt(() -> reader.open(call.handle()).valuePage(call.keys()), reads);
            case LeftoverCall.Accept(String handle) -> attempt(() -> held.accept(handle), Runnable::run);
            case LeftoverCall.Release(String handle) -> attempt(() -> reader.release(handle), reads);
            case LeftoverCall.Reopen(String handle) -> attempt(() -> held.reopen(handle), reads);
            case LeftoverCall.Retain(String handle, Leftover.State state, String cause) -> {
                // This does not wait for the reader, whose disk may hang.
                CompletableFuture<Object> reply = attempt(() -> held.retain(handle, state, cause), Runnable::run);
                reads.execute(reader::closeTable);
                yield reply;
            }
        };
    }

    private static CompletableFuture<Object> attempt(Callable<Object> work, Executor thread) {
        CompletableFuture<Object> reply = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                reply.complete(work.call());
            } catch (Exception e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    /** Every member is told, so that a new leader has the offers even of nodes that it does not know. */
    private void keepOffering() {
        do {
            if (followsLeader.getAsBoolean()) {
                followedAtNanos = System.nanoTime();
            }
            try {
                LeftoverCall.Offer offer = held.offer();
                if (!offer.leftovers().isEmpty()) {
                    for (Peer node : copies.nodes()) {
                        var _ = offer.send(transport, node, LeftoverOffers.PERIOD);
                    }
                }
            } catch (IOException e) {
                LOG.debug("Could not list the leftover copies", e);
            }
        } while (!Uninterruptibles.awaitUninterruptibly(closed, LeftoverOffers.PERIOD));
    }
}
