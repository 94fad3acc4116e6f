package org.reachline.explore.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Relay;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.group.Silence;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.platform.transport.Peer;

/**
 * Sends the coordinator's waves, keeps its one timer, and notices when another node stops answering. A single node loses
 * no message, so it is waited for however long it takes. So is a worker whose node says that it is busy. Used by the coordinator's thread.
 */
final class Waves {
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int FEW_WORKERS = 6;

    private final SearchSession session;
    private final Relay relay;
    private final Consumer<WaveReport> listener;
    private final Map<Integer, Awaited> awaited = new HashMap<>();
    private int lastNumber;
    private @Nullable Runnable later;
    private long dueNanos;

    /** When a wave was last sent, or a busy worker was last seen to use its processor. */
    private long workedNanos;

    /** A wave that is not yet answered. It is {@code remote} if it went to other nodes. */
    private record Awaited(List<SearchParty> workers, boolean remote, Silence silence) {}

    /** The listener hears of every wave's answer before whoever sent the wave. */
    Waves(SearchSession session, Actor coordinator, Consumer<WaveReport> listener) {
        this.session = session;
        this.listener = listener;
        relay = new Relay(session.coordinator(), (to, message) -> session.send(coordinator, to, message));
    }

    /** The coordinator shares its core with a worker, so it talks to only about √N of them. */
    void send(List<SearchParty> workers, WaveOrder order, Consumer<WaveReport> then) {
        int number = ++lastNumber;
        workedNanos = session.nanoTime();
        boolean remote = !workers.stream().allMatch(session::isLocal);
        awaited.put(number, new Awaited(List.copyOf(workers), remote, new Silence(workedNanos)));
        relay.pass(number, List.copyOf(workers), branchesFor(workers), order, status -> {
            awaited.remove(number);
            listener.accept(status);
            then.accept(status);
        });
        relay.add(number, WaveReport.NONE);
    }

    /** Sends an order whose answer nobody waits for, to workers whose nodes may be gone. */
    void tell(List<SearchParty> workers, WaveOrder order) {
        int number = ++lastNumber;
        new Relay(session.coordinator(), session::sendIfReachable)
                .pass(number, List.copyOf(workers), branchesFor(workers), order, _ -> {});
    }

    private static int branchesFor(List<SearchParty> workers) {
        return Math.max(FEW_WORKERS, (int) Math.sqrt(workers.size()));
    }

    /** Whether a wave that is not yet answered went to a worker on this node. */
    boolean awaits(Peer node) {
        return awaited.values().stream()
                .anyMatch(wave -> SearchParty.nodesOf(wave.workers()).contains(node));
    }

    void accept(SearchMessage.Report report) {
        relay.add(report.wave(), report.status());
    }

    /** Notes that a worker is still at one long piece of work, which may hold up any wave. */
    void excuseDelay(SearchMessage.Busy busy) {
        awaited.values().forEach(wave -> wave.silence().excuse());
        if (busy.computing()) {
            workedNanos = session.nanoTime();
        }
    }

    /** Returns the time until which work may be taken to have gone on. That is the present, unless a worker hangs. */
    long workedUntilNanos() {
        long nowNanos = session.nanoTime();
        return awaited.isEmpty() || nowNanos - workedNanos < ANSWER_NANOS ? nowNanos : workedNanos + ANSWER_NANOS;
    }

    /** Sets the timer. */
    void after(long nanos, Runnable action) {
        later = action;
        dueNanos = session.nanoTime() + nanos;
    }

    /** Forgets the timer and the waves under way. */
    void cancelAll() {
        relay.forgetAll();
        awaited.clear();
        later = null;
    }

    /** Does what is due, and returns the nanoseconds until more may be. */
    long advance() {
        long now = session.nanoTime();
        for (Awaited wave : awaited.values()) {
            if (wave.silence().probeDue(now)) {
                wave.workers()
                        .forEach(worker ->
                                session.sendIfReachable(worker, new SearchMessage.Probe(session.coordinator())));
            }
            if (wave.remote() && wave.silence().isLongerThan(ANSWER_NANOS)) {
                throw new InterruptedAttemptException("a node does not answer");
            }
        }
        if (later == null || dueNanos - now > 0) {
            return later == null ? LONGEST_REST_NANOS : dueNanos - now;
        }
        Runnable action = later;
        later = null;
        action.run();
        return 0;
    }
}
