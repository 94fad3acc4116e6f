package org.reachline.explore.coordinator;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;

/**
 * Polls the workers, grants their credit, and finds consistent cuts by counting messages. Used by the coordinator's
 * thread.
 *
 * <p>Workers answer a wave at different times, so equal counts in one wave prove nothing. But if all that had been sent
 * by one wave had been received by the wave before, then nothing was in flight between the two (Mattern's four-counter
 * method). No message is sent again within an attempt. If one is lost, the counts stop adding up, and the attempt ends.
 */
final class Poller {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Of a longer wait for a poll's answer only this much counts as a stall, since a busy worker takes in nothing. */
    private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long SHORTEST_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int PAUSES_PER_PHASE = 20;

    /** No credit is granted while this many workers' credits are in flight, or more in a large group. */
    private static final int LEAST_CREDITS_IN_FLIGHT = 4;

    /** Batches wait at their hops, so a group may have a credit in flight for every two workers, as long as one slow node could hold them all. */
    private static final int CREDITS_FOR_ONE_NODE = 20;

    private static final int WORKERS_PER_CREDIT = 8;

    private final SearchSession session;
    private final Waves waves;
    private final WorkerRoster roster;
    private final SearchTotals ledger;
    private final IntSupplier threads;
    private final StarvationWatch starvation;
    private final Consumer<WaveReport> listener;
    private WaveOrder.Phase phase = WaveOrder.Phase.HOLD;
    private long phaseNanos;
    private long answeredNanos;
    private long stalledNanos;

    Poller(
            SearchSession session,
            Waves waves,
            WorkerRoster roster,
            SearchTotals ledger,
            IntSupplier threads,
            Consumer<WaveReport> listener) {
        this.threads = threads;
        this.session = session;
        this.waves = waves;
        this.roster = roster;
        this.ledger = ledger;
        this.listener = listener;
        answeredNanos = session.nanoTime();
        phaseNanos = answeredNanos;
        starvation = new StarvationWatch(
                session.environment().limits().surveyNanos() / 2,
                session.space().under(ledger.encoding()).tuning().cheapSeeds());
    }

    void poll(WaveOrder.Phase wanted, Consumer<WaveReport> then) {
        boolean wasExpanding = phase == WaveOrder.Phase.EXPAND && !ledger.anyWriting();
        if (phase != wanted) {
            phase = wanted;
            phaseNanos = session.nanoTime();
        }
        long credit = session.environment().limits().creditBytes();
        int workers = roster.ready().size();
        long mostInFlight = credit
                * Math.max(
                        Math.clamp(workers / 2, LEAST_CREDITS_IN_FLIGHT, CREDITS_FOR_ONE_NODE),
                        workers / WORKERS_PER_CREDIT);
        boolean congested = ledger.sentBytes() - ledger.receivedBytes() > mostInFlight;
        WaveOrder order =
                new WaveOrder.Poll(wanted, congested ? 0 : credit, threads.getAsInt(), starvation.hasStarved());
        waves.send(roster.ready(), order, status -> {
            if (wasExpanding) {
                starvation.record(status.time(), session.nanoTime());
            } else {
                starvation.restart(session.nanoTime());
            }
            requireDelivery(status);
            ledger.recordWhole(status);
            listener.accept(status);
            then.accept(status);
        });
    }

    /** Makes the workers hold, and gives their status at a consistent cut. */
    void settle(Consumer<WaveReport> then) {
        poll(WaveOrder.Phase.HOLD, _ -> settleAfterPoll(then));
    }

    /** Does the same for work that has just begun, and that waits for the credit of the polls. */
    void settleAnew(Consumer<WaveReport> then) {
        phaseNanos = session.nanoTime();
        settle(then);
    }

    private void settleAfterPoll(Consumer<WaveReport> then) {
        long receivedEarlier = ledger.receivedBytes();
        Runnable again = () -> poll(WaveOrder.Phase.HOLD, later -> {
            if (later.unsettled() == 0 && ledger.sentBytes() == receivedEarlier) {
                then.accept(later);
            } else {
                settleAfterPoll(then);
            }
        });
        if (ledger.seemsSettled()) {
            again.run();
        } else {
            afterPause(again);
        }
    }

    /** Runs an action after a pause that is small against the time that this phase has taken. */
    void afterPause(Runnable action) {
        long nanos = (session.nanoTime() - phaseNanos) / PAUSES_PER_PHASE;
        waves.after(
                Math.clamp(
                        nanos,
                        SHORTEST_PAUSE_NANOS * (long) Math.sqrt(roster.ready().size() + 1.0),
                        LONGEST_PAUSE_NANOS),
                action);
    }

    private void requireDelivery(WaveReport status) {
        boolean stuck = ledger.sentBytes() != ledger.receivedBytes()
                && status.receivedBytes() == 0
                && !ledger.anyWriting()
                && !roster.ready().stream().allMatch(session::isLocal);
        long nowNanos = session.nanoTime();
        stalledNanos = stuck ? stalledNanos + Math.min(LONGEST_GAP_NANOS, nowNanos - answeredNanos) : 0;
        answeredNanos = nowNanos;
        if (stalledNanos > STALL_NANOS) {
            throw new InterruptedAttemptException("a message was lost");
        }
    }
}
