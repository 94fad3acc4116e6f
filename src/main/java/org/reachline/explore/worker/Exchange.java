package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Limits;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Layout;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Slice;
import org.reachline.explore.table.Shape;

/**
 * One worker's batches under one layout: flow control, relaying and the counts that show when none is in flight. Used
 * by that worker's thread.
 *
 * <p>A worker may have a window of states in flight to each owner. Credit comes back in the owner's own batches, or in
 * an empty one once half a window is owed.
 */
final class Exchange implements AutoCloseable {
    private static final int MIN_WINDOW_BATCHES = 8;

    private final Session session;
    private final int self;
    private final int epoch;
    private final BatchCodec codec;
    private final BiConsumer<Integer, Message> network;
    private final boolean wide;
    private final long windowStates;
    private final Cadence cadence;
    private final long[] sent;
    private final long[] credited;
    private final long[] received;
    private final long[] repaid;
    private final Map<Integer, List<Batch>> outgoing = new LinkedHashMap<>();
    private final Deque<Batch> incoming = new ArrayDeque<>();

    Exchange(Session session, int self, Shape shape, Layout layout, BiConsumer<Integer, Message> network) {
        this.session = session;
        this.self = self;
        this.network = network;
        epoch = layout.epoch();
        codec = new BatchCodec(shape);
        wide = shape.words() > 1;
        Limits limits = session.environment().limits();
        int windowWords = Math.max(MIN_WINDOW_BATCHES * limits.batchWords(), limits.windowWords() / layout.owners());
        windowStates = Math.max(2, windowWords / shape.words());
        cadence = new Cadence(
                session,
                IntStream.range(0, layout.owners())
                        .filter(owner -> owner != self)
                        .map(owner -> session.group().nextHop(self, owner))
                        .distinct());
        int workers = session.group().workers();
        sent = new long[workers];
        credited = new long[workers];
        received = new long[workers];
        repaid = new long[workers];
    }

    long sent() {
        return LongStream.of(sent).sum();
    }

    long received() {
        return LongStream.of(received).sum();
    }

    /** Whether every owner has room for another batch. */
    boolean hasCredit() {
        for (int owner = 0; owner < sent.length; owner++) {
            if (sent[owner] - credited[owner] >= windowStates) {
                return false;
            }
        }
        return true;
    }

    void send(int owner, long[] states, int count, Slice parents) {
        sent[owner] += count;
        repaid[owner] = received[owner];
        byte[] bytes = count == 0 ? new byte[0] : codec.encode(states, count, compresses(owner));
        route(new Batch(self, owner, received[owner], parents, count, bytes));
    }

    /** Within a machine, moving a one-word state costs less than compressing it. */
    private boolean compresses(int owner) {
        return !session.sharesMachine(owner) || (wide && !session.isLocal(owner));
    }

    private void route(Batch batch) {
        outgoing.computeIfAbsent(session.group().nextHop(self, batch.to()), _ -> new ArrayList<>())
                .add(batch);
    }

    /** Queues the batches for this worker and relays the others. A bundle of an abandoned layout is dropped. */
    void accept(Message.Bundle bundle) {
        if (bundle.epoch() != epoch) {
            return;
        }
        for (Batch batch : bundle.batches()) {
            if (batch.to() != self) {
                route(batch);
                continue;
            }
            credited[batch.from()] = Math.max(credited[batch.from()], batch.credit());
            if (batch.count() > 0) {
                incoming.add(batch);
            }
        }
    }

    /** Returns the oldest waiting batch, which counts as received, or null. */
    @Nullable
    Batch take() {
        Batch batch = incoming.poll();
        if (batch != null) {
            received[batch.from()] += batch.count();
            if (received[batch.from()] - repaid[batch.from()] >= windowStates / 2) {
                send(batch.from(), new long[0], 0, Slice.RESTORED);
            }
        }
        return batch;
    }

    void decode(Batch batch, long[] states) {
        codec.decode(batch.states(), batch.count(), states);
    }

    Cadence cadence() {
        return cadence;
    }

    /** Sends everything queued. */
    void flush(long nowNanos) {
        if (!outgoing.isEmpty()) {
            outgoing.forEach((hop, batches) -> network.accept(hop, new Message.Bundle(epoch, batches)));
            outgoing.clear();
            cadence.sent(nowNanos);
        }
    }

    @Override
    public void close() {
        codec.close();
    }
}
