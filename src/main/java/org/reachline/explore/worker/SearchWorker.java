package org.reachline.explore.worker;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Relay;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.group.Silence;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.Sighting;

/**
 * A worker's side of the protocol: it passes waves on, has its {@link ShardOwner} obey them, and leaves when it is told to or
 * the coordinator falls silent without being busy.
 *
 * <p>After a failure it frees its states and tells the coordinator. If only a link has broken, it keeps them for the next attempt. From then on it answers only the wave that dismisses
 * it, so that no count ever leaves it out.
 */
final class SearchWorker extends Actor {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long MAX_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int BRANCHES = 20;

    private final SearchSession session;
    private final SearchParty seat;
    private final Relay relay;
    private @Nullable ShardOwner owner;

    /** Tables that no owner works on: those of an earlier attempt, or those that this one leaves. */
    private @Nullable SurvivingTables parked;

    private volatile boolean hasTablesToKeep;
    private boolean retired;
    private long networkBytes;
    private Silence silence;

    SearchWorker(SearchSession session, int number) {
        this.session = session;
        seat = new SearchParty(number, session.environment().self());
        relay = new Relay(seat, this::send);
        silence = new Silence(session.nanoTime());
    }

    @Override
    protected void receive(SearchMessage message) {
        switch (message) {
            case SearchMessage.Wave wave -> obey(wave);
            case SearchMessage.Report report -> relay.add(report.wave(), report.status());
            case SearchMessage.Bundle bundle -> {
                if (owner != null) {
                    owner.accept(bundle);
                }
            }
            case SearchMessage.Failure brokenLink -> {
                park();
                retire(brokenLink, List.of());
            }
            case SearchMessage.Park _ -> {
                park();
                end();
            }
            case SearchMessage.Probe _ -> silence = new Silence(session.nanoTime());
            case SearchMessage.Busy _ -> silence.excuse();
            case SearchMessage.Stop _ -> leave();
        }
    }

    @Override
    protected boolean isDismissal(SearchMessage message) {
        return super.isDismissal(message)
                || (message instanceof SearchMessage.Wave wave && wave.order() instanceof WaveOrder.Leave);
    }

    @Override
    protected void interruptedBy(SearchMessage dismissal) {
        retired = true;
        dropOwner();
    }

    private void obey(SearchMessage.Wave wave) {
        silence = new Silence(session.nanoTime());
        boolean leaving = wave.order() instanceof WaveOrder.Leave;
        if (retired && !leaving) {
            return;
        }
        relay.pass(wave.number(), wave.below(), BRANCHES, wave.order(), sum -> {
            send(wave.sender(), new SearchMessage.Report(wave.number(), sum));
            if (leaving) {
                end();
            }
        });
        if (wave.order() instanceof WaveOrder.Join join && owner == null) {
            owner = ShardOwner.joining(session, this, seat, join, this::send);
        } else if (wave.order() instanceof WaveOrder.Muster && parked != null) {
            owner = ShardOwner.mustered(session, this, seat, parked, this::send);
            parked = null;
        }
        WaveReport status = WaveReport.NONE;
        if (owner != null) {
            owner.obey(wave.order());
            status = owner.status(networkBytes);
            networkBytes = 0;
        }
        if (leaving) {
            retired = true;
            dropOwner();
        }
        hasTablesToKeep = owner != null && owner.hasTablesToKeep();
        relay.add(wave.number(), status);
    }

    /** Takes over the tables that its thread's last worker has left, before it does anything else. */
    void inherit(SurvivingTables tables) {
        parked = tables;
        hasTablesToKeep = true;
    }

    /** Returns the tables that it leaves. It has ended. */
    @Nullable
    SurvivingTables leftTables() {
        return parked;
    }

    /** Whether it would leave any if it were parked, as of the last order. Any thread may ask. */
    boolean hasTablesToKeep() {
        return hasTablesToKeep;
    }

    private void park() {
        SurvivingTables tables = owner == null ? null : owner.park();
        if (tables != null) {
            parked = tables;
            owner = null;
        } else if (owner != null) {
            dropOwner();
        }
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
            session.sendIfReachable(session.coordinator(), new SearchMessage.Probe(seat));
        }
        if (silence.isLongerThan(SILENCE_NANOS)) {
            leave();
        }
    }

    private void send(SearchParty to, SearchMessage message) {
        networkBytes += session.send(this, to, message);
    }

    @Override
    protected void fail(SearchMessage.Failure failure) {
        List<Sighting> unreported = owner == null ? List.of() : owner.takeSightings();
        dropOwner();
        retire(failure, unreported);
    }

    private void retire(SearchMessage.Failure failure, List<Sighting> unreported) {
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
        if (parked != null) {
            parked.close();
            parked = null;
        }
        hasTablesToKeep = false;
    }
}
