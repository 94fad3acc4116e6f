package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.RoundEnd;
import org.reachline.explore.message.Seat;
import org.reachline.shard.Shards;

/**
 * One worker's batches during one epoch: those that wait to be taken in, to leave, or to be passed on. Used by that
 * worker's thread.
 *
 * <p>A message between machines costs far more than its bytes. So batches leave in bursts, which are further apart the
 * more links the last one used, and a large group routes them over a grid, so that a worker has about 2√N links.
 */
final class Exchange {
    private static final long NANOS_PER_THREAD = 50_000;
    private static final long NANOS_PER_PROCESS = 400_000;
    private static final long NANOS_PER_MACHINE = 700_000;

    /** A worker that has other work loses more by sending, and its sets grow while they wait. */
    private static final int BUSY_FACTOR = 3;

    private static final int FULL_BUNDLE_BYTES = 4 << 20;

    private final Session session;
    private final int epoch;
    private final List<Seat> owners;
    private final int self;
    private final int gridColumns;
    private final BiConsumer<Seat, Message> network;
    private final Deque<Arrival> arrived = new ArrayDeque<>();
    private final Map<Integer, List<Batch>> byNextHop = new TreeMap<>();
    private long sentBytes;
    private long receivedBytes;
    private long creditBytes;
    private long lastBurstNanos;
    private long burstCostNanos;

    /** A batch, and the round at whose end it was sent, or 0. */
    private record Arrival(Batch batch, int round) {}

    /** {@code self} is this worker's index among the owners, or -1. */
    Exchange(Session session, int epoch, List<Seat> owners, int self, BiConsumer<Seat, Message> network) {
        this.session = session;
        this.epoch = epoch;
        this.owners = owners;
        this.self = self;
        this.network = network;
        boolean direct = owners.size() <= session.environment().limits().mostDirectOwners()
                || owners.stream().allMatch(session::isLocal);
        gridColumns = direct ? owners.size() : (int) Math.ceil(Math.sqrt(owners.size()));
        creditBytes = session.environment().limits().creditBytes();
        lastBurstNanos = session.nanoTime();
    }

    int epoch() {
        return epoch;
    }

    List<Seat> owners() {
        return owners;
    }

    /** Returns what was sent since the last call. */
    long takeSentBytes() {
        long taken = sentBytes;
        sentBytes = 0;
        return taken;
    }

    long takeReceivedBytes() {
        long taken = receivedBytes;
        receivedBytes = 0;
        return taken;
    }

    void grant(long bytes) {
        creditBytes = bytes;
    }

    boolean hasCredit() {
        return creditBytes > 0;
    }

    void accept(Message.Bundle bundle) {
        for (Batch batch : bundle.batches()) {
            if (batch.owner() == self) {
                arrived.add(new Arrival(
                        batch, bundle.roundEnd() == null ? 0 : bundle.roundEnd().round()));
            } else {
                route(batch);
            }
        }
    }

    /** Gives the shards one waiting batch that was sent in a round or before it, and returns false if there is none. */
    boolean deliver(Shards shards, int lastRound) {
        for (Iterator<Arrival> arrivals = arrived.iterator(); arrivals.hasNext(); ) {
            Arrival arrival = arrivals.next();
            if (arrival.round() <= lastRound) {
                arrivals.remove();
                Batch batch = arrival.batch();
                shards.absorb(Compression.statesOf(batch));
                receivedBytes += batch.content().length;
                return true;
            }
        }
        return false;
    }

    /** Sends a burst if one is due, and returns the nanoseconds until the next is. */
    long sendIfDue(Shards shards, boolean busy, boolean urgent) {
        boolean own = hasCredit() && shards.hasOutgoing();
        if (!own && byNextHop.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long waitNanos = lastBurstNanos + (busy ? BUSY_FACTOR : 1) * burstCostNanos - session.nanoTime();
        if (waitNanos > 0 && !urgent && !(own && shards.outgoingIsLarge())) {
            return waitNanos;
        }
        sendBurst(shards, null);
        return 0;
    }

    /** Returns the owners that this one sends to directly, and hears from. */
    int[] neighbours() {
        return IntStream.range(0, self < 0 ? 0 : owners.size())
                .filter(other -> other != self
                        && (other / gridColumns == self / gridColumns || other % gridColumns == self % gridColumns))
                .toArray();
    }

    /** Sends what there is credit for, and tells every neighbour that a round has ended. */
    void endRound(Shards shards, RoundEnd end) {
        for (int neighbour : neighbours()) {
            byNextHop.computeIfAbsent(neighbour, _ -> new ArrayList<>());
        }
        sendBurst(shards, end);
    }

    private void sendBurst(Shards shards, @Nullable RoundEnd end) {
        if (hasCredit()) {
            shards.drain(this::originate);
        }
        burstCostNanos = 0;
        byNextHop.forEach((hop, batches) -> send(owners.get(hop), batches, end));
        byNextHop.clear();
        lastBurstNanos = session.nanoTime();
    }

    private void originate(int owner, byte[] states) {
        Batch batch = session.sharesMachine(owners.get(owner))
                ? Compression.plain(owner, states)
                : Compression.compressed(owner, states);
        sentBytes += batch.content().length;
        creditBytes -= batch.content().length;
        route(batch);
    }

    private void route(Batch batch) {
        byNextHop
                .computeIfAbsent(nextHop(batch.owner()), _ -> new ArrayList<>())
                .add(batch);
    }

    /** Goes along the row, then along the column. A small group is a single row. */
    private int nextHop(int to) {
        if (self < 0) {
            return to;
        }
        int corner = self - self % gridColumns + to % gridColumns;
        if (corner >= owners.size()) {
            return to - to % gridColumns + self % gridColumns;
        }
        return corner == self ? to : corner;
    }

    private void send(Seat hop, List<Batch> batches, @Nullable RoundEnd roundEnd) {
        burstCostNanos += session.isLocal(hop)
                ? NANOS_PER_THREAD
                : session.sharesMachine(hop) ? NANOS_PER_PROCESS : NANOS_PER_MACHINE;
        long bytes = 0;
        int from = 0;
        for (int end = 1; end < batches.size(); end++) {
            bytes += batches.get(end - 1).content().length;
            if (bytes >= FULL_BUNDLE_BYTES) {
                network.accept(hop, new Message.Bundle(epoch, batches.subList(from, end), null));
                from = end;
                bytes = 0;
            }
        }
        network.accept(hop, new Message.Bundle(epoch, batches.subList(from, batches.size()), roundEnd));
    }
}
