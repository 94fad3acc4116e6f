package org.reachline.explore.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.CopyTargets;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Seat;
import org.reachline.explore.message.Status;
import org.reachline.shard.Shards;
import org.reachline.shard.Sighting;

/** One worker's shards, and what it does with them under each order and between orders. Used by that worker's thread. */
final class Owner implements AutoCloseable {
    private final Session session;
    private final Actor worker;
    private final Seat seat;
    private final BiConsumer<Seat, Message> network;
    private final Shards shards;
    private final List<Note> notes = new ArrayList<>();

    /** Bundles of an epoch that this worker has not yet been told of. */
    private final List<Message.Bundle> early = new ArrayList<>();

    private @Nullable Exchange exchange;
    private @Nullable CheckpointReader reader;
    private @Nullable CheckpointWriter writer;
    private Order.Phase phase = Order.Phase.HOLD;
    private boolean owning;
    private boolean counted;
    private long unreportedNanos;
    private long unsurveyedNanos;

    Owner(Session session, Actor worker, Seat seat, BiConsumer<Seat, Message> network) {
        this.session = session;
        this.worker = worker;
        this.seat = seat;
        this.network = network;
        shards = session.space().newShards(session.environment().memory());
    }

    void obey(Order order) {
        if (order instanceof Order.Assign assign) {
            assign(assign);
        }
        if (exchange == null) {
            return;
        }
        switch (order) {
            case Order.Begin _ -> {
                if (exchange.owners().getFirst().equals(seat)) {
                    shards.addEntries();
                }
            }
            case Order.Load load -> load(load);
            case Order.Poll poll -> {
                phase = poll.phase();
                exchange.grant(poll.creditBytes());
            }
            case Order.Survey survey -> {
                notes.add(new Note.Surveyed(seat.number(), shards.takeSample(survey.sampleSize()), unsurveyedNanos));
                unsurveyedNanos = 0;
            }
            case Order.Save save -> save(save.checkpoint(), exchange.owners());
            case Order.Join _, Order.Assign _, Order.Leave _ -> {}
        }
    }

    void accept(Message.Bundle bundle) {
        if (exchange != null && exchange.epoch() == bundle.epoch()) {
            exchange.accept(bundle);
        } else {
            early.add(bundle);
        }
    }

    /** Does a bounded amount of work, and returns the nanoseconds that it may then rest. */
    long advance() {
        if (exchange == null) {
            return Long.MAX_VALUE;
        }
        long startNanos = session.nanoTime();
        boolean busy = work(exchange);
        long restNanos = exchange.sendIfDue(shards, busy, phase == Order.Phase.HOLD);
        if (busy || restNanos == 0) {
            long spentNanos = session.nanoTime() - startNanos;
            unreportedNanos += spentNanos;
            unsurveyedNanos += phase == Order.Phase.EXPAND ? spentNanos : 0;
        }
        return busy ? 0 : restNanos;
    }

    /** What has arrived comes first: it frees the network, and makes the pending sets larger. */
    private boolean work(Exchange batches) {
        if (writer != null && writer.holding()) {
            return writer.advance();
        }
        if (batches.deliver(shards)) {
            return true;
        }
        if (shards.outgoingIsLarge()) {
            return false;
        }
        if (reader != null && !reader.finished()) {
            return reader.advance(shards);
        }
        return switch (phase) {
            case HOLD -> false;
            case EXPAND -> shards.expand();
            case COUNT -> !counted && owning && count();
        };
    }

    private boolean count() {
        shards.countSome().ifPresent(tallies -> {
            notes.add(new Note.Counted(tallies));
            counted = true;
        });
        return true;
    }

    Status status(long networkBytes) {
        shards.takeSightings().forEach(sighting -> notes.add(new Note.Sighted(sighting)));
        boolean unsettled =
                shards.hasOutgoing() || (reader != null && !reader.finished()) || (writer != null && writer.holding());
        Status status = new Status(
                exchange == null ? 0 : exchange.takeSentBytes(),
                exchange == null ? 0 : exchange.takeReceivedBytes(),
                unsettled ? 1 : 0,
                shards.pendingMarkings(),
                shards.states(),
                shards.memoryBytes(),
                unreportedNanos,
                networkBytes,
                List.copyOf(notes));
        notes.clear();
        unreportedNanos = 0;
        return status;
    }

    List<Sighting> takeSightings() {
        return shards.takeSightings();
    }

    private void assign(Order.Assign order) {
        int self = order.owners().indexOf(seat);
        if (self >= 0 || exchange != null) {
            owning = self >= 0;
            phase = Order.Phase.HOLD;
            exchange = new Exchange(session, order.epoch(), order.owners(), self, network);
            shards.assign(order.map(), self);
            early.forEach(requireNonNull(exchange)::accept);
            early.clear();
        }
    }

    private void load(Order.Load order) {
        reader = new CheckpointReader(
                worker,
                session.files(),
                order.readings().stream()
                        .filter(reading -> reading.worker() == seat.number())
                        .map(Order.Reading::file)
                        .toList(),
                notes::add);
    }

    private void save(int checkpoint, List<Seat> owners) {
        if (owning) {
            writer = new CheckpointWriter(
                    worker,
                    session.files(),
                    checkpoint,
                    "states-" + session.attempt() + "-" + checkpoint + "-" + seat.number() + "-",
                    shards.snapshot(),
                    CopyTargets.of(seat.node(), owners, session.plan().spares()),
                    notes::add);
        }
    }

    @Override
    public void close() {
        shards.close();
    }
}
