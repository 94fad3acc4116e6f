package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Message;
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
    private static final long NANOS_PER_THREAD = 50 * 1000;
    private static final long NANOS_PER_PROCESS = 400 * 1000;
    private static final long NANOS_PER_MACHINE = 700 * 1000;

    /** A worker that has other work loses more by sending, and its sets grow while they wait. */
    private static final int BUSY_FACTOR = 3;

    private static final int FULL_BUNDLE_BYTES = 4 << 20;

    private final Session session;
    private final int epoch;
    private final List<Seat> owners;
    private final int self;
    private final int gridColumns;
    private final BiConsumer<Seat, Message> network;
    private final Deque<Batch> arrived = new ArrayDeque<>();
    private final Map<Integer, List<Batch>> byNextHop = new TreeMap<>();
    private long sentBytes;
    private long receivedBytes;
    private long creditBytes;
    private long lastBurstNanos;
    private long burstCostNanos;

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
                arrived.add(batch);
            } else {
                route(batch);
            }
        }
    }

    /** Gives the shards one waiting batch that was sent in a round or before it, and returns false if there is none. */
    boolean deliver(Shards shards, int lastRound) {
        for (Iterator<Batch> batches = arrived.iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (batch.round() <= lastRound) {
                batches.remove();
                shards.absorb(Compression.statesOf(batch));
                receivedBytes += batch.content().length;
                return true;
            }
        }
        return false;
    }

    /** Sends a burst if one is due, and returns the nanoseconds until the next is. */
    long sendIfDue(Shards shards, boolean busy, boolean urgent, int round) {
        boolean own = hasCredit() && shards.hasOutgoing();
        if (!own && byNextHop.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long waitNanos = lastBurstNanos + (busy ? BUSY_FACTOR : 1) * burstCostNanos - session.nanoTime();
        if (waitNanos > 0 && !urgent && !(own && shards.outgoingIsLarge())) {
            return waitNanos;
        }
        if (own) {
            shards.drain((owner, states) -> originate(owner, states, round));
        }
        burstCostNanos = 0;
        byNextHop.forEach((hop, batches) -> send(owners.get(hop), batches));
        byNextHop.clear();
        lastBurstNanos = session.nanoTime();
        return 0;
    }

    private void originate(int owner, byte[] states, int round) {
        Batch batch = session.sharesMachine(owners.get(owner))
                ? Compression.plain(owner, states)
                : Compression.compressed(owner, states);
        sentBytes += batch.content().length;
        creditBytes -= batch.content().length;
        route(batch.inRound(round));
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

    private void send(Seat hop, List<Batch> batches) {
        burstCostNanos += session.isLocal(hop)
                ? NANOS_PER_THREAD
                : session.sharesMachine(hop) ? NANOS_PER_PROCESS : NANOS_PER_MACHINE;
        long bytes = 0;
        for (int from = 0, end = 1; end <= batches.size(); end++) {
            bytes += batches.get(end - 1).content().length;
            if (bytes >= FULL_BUNDLE_BYTES || end == batches.size()) {
                network.accept(hop, new Message.Bundle(epoch, batches.subList(from, end)));
                from = end;
                bytes = 0;
            }
        }
    }
}
