package org.reachline.explore.worker;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Relay;
import org.reachline.explore.group.Session;
import org.reachline.explore.group.Silence;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Seat;
import org.reachline.explore.message.Status;
import org.reachline.explore.shard.Sighting;

/**
 * A worker's side of the protocol: it passes waves on, has its {@link Owner} obey them, and leaves when it is told to or
 * the coordinator falls silent without being busy.
 *
 * <p>After a failure it frees its states and tells the coordinator. From then on it answers only the wave that dismisses
 * it, so that no count ever leaves it out.
 */
public final class Worker extends Actor {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long MAX_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int BRANCHES = 20;

    private final Session session;
    private final Seat seat;
    private final Relay relay;
    private @Nullable Owner owner;
    private boolean retired;
    private long networkBytes;
    private Silence silence;

    public Worker(Session session, int number) {
        this.session = session;
        seat = new Seat(number, session.environment().self());
        relay = new Relay(seat, this::send);
        silence = new Silence(session.nanoTime());
    }

    @Override
    protected void receive(Message message) {
        switch (message) {
            case Message.Wave wave -> obey(wave);
            case Message.Report report -> relay.add(report.wave(), report.status());
            case Message.Bundle bundle -> {
                if (owner != null) {
                    owner.accept(bundle);
                }
            }
            case Message.Failure failure -> fail(failure);
            case Message.Probe _ -> silence = new Silence(session.nanoTime());
            case Message.Busy _ -> silence.excuse();
            case Message.Stop _ -> leave();
        }
    }

    @Override
    protected boolean isDismissal(Message message) {
        return super.isDismissal(message)
                || (message instanceof Message.Wave wave && wave.order() instanceof Order.Leave);
    }

    @Override
    protected void interruptedBy(Message dismissal) {
        retired = true;
        dropOwner();
    }

    private void obey(Message.Wave wave) {
        silence = new Silence(session.nanoTime());
        boolean leaving = wave.order() instanceof Order.Leave;
        if (retired && !leaving) {
            return;
        }
        relay.pass(wave.number(), wave.below(), BRANCHES, wave.order(), sum -> {
            send(wave.sender(), new Message.Report(wave.number(), sum));
            if (leaving) {
                end();
            }
        });
        if (wave.order() instanceof Order.Join join && owner == null) {
            owner = new Owner(session, this, seat, join, this::send);
        }
        Status status = Status.NONE;
        if (owner != null) {
            owner.obey(wave.order());
            status = owner.status(networkBytes);
            networkBytes = 0;
        }
        if (leaving) {
            retired = true;
            dropOwner();
        }
        relay.add(wave.number(), status);
    }

    @Override
    protected long advance() {
        if (!session.isLocal(session.coordinator())) {
            watchCoordinator();
        }
        return owner == null ? MAX_REST_NANOS : Math.min(MAX_REST_NANOS, owner.advance());
    }

    private void watchCoordinator() {
        if (silence.probeDue(session.nanoTime())) {
            session.sendIfReachable(session.coordinator(), new Message.Probe(seat));
        }
        if (silence.isLongerThan(SILENCE_NANOS)) {
            leave();
        }
    }

    private void send(Seat to, Message message) {
        networkBytes += session.send(this, to, message);
    }

    @Override
    protected void fail(Message.Failure failure) {
        List<Sighting> unreported = owner == null ? List.of() : owner.takeSightings();
        dropOwner();
        if (!retired) {
            retired = true;
            send(session.coordinator(), failure.from(seat.number(), unreported));
        }
    }

    private void leave() {
        dropOwner();
        end();
    }

    private void dropOwner() {
        if (owner != null) {
            owner.close();
            owner = null;
        }
    }
}
