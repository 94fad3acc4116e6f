package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Order;

/**
 * Sends one wave at a time, and notices when a group of several nodes stops answering or stops making progress. A
 * single node loses no message, so it is waited for however long it takes. Used by the coordinator's thread.
 */
final class Waves {
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    // A wave costs the tree's inner nodes dozens of messages, and the slowest node sets the pace of its group.
    private static final long LINK_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long MAX_LINK_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int PAUSES_PER_RUN = 50;
    private static final double LAG_MEMORY = 0.7;

    private final Session session;
    private final Actor coordinator;
    private final long startNanos;
    private int span;
    private @Nullable Consumer<Message.Report> awaiting;
    private @Nullable Runnable later;
    private long dueNanos;
    private long lagNanos;
    private long progressMark;
    private long progressNanos;

    Waves(Session session, Actor coordinator) {
        this.session = session;
        this.coordinator = coordinator;
        startNanos = now();
        progressNanos = startNanos;
    }

    /** Returns how many workers have joined. */
    int span() {
        return span;
    }

    /**
     * Makes at least this many workers join. None is asked twice: on a node that has restarted meanwhile, that would
     * make a second worker of the same number, whose segments would take the names of the first one's.
     */
    void enlist(int workers, Runnable then) {
        if (workers <= span) {
            then.run();
            return;
        }
        checkState(span <= 1, "the wave would reach workers of other nodes again");
        span = workers;
        send(new Order.Join(session.group().plan()), _ -> then.run());
    }

    void send(Order order, Consumer<Message.Report> then) {
        checkState(awaiting == null, "a wave is under way");
        awaiting = then;
        dueNanos = now() + ANSWER_NANOS;
        if (!(order instanceof Order.Poll)) {
            progressNanos = now();
        }
        tell(new Message.Wave(span, order));
    }

    void poll(Order.Phase phase, Consumer<Message.Report> then) {
        long sentNanos = now();
        send(new Order.Poll(phase, lagNanos), report -> {
            lagNanos = Math.max(now() - sentNanos, (long) (LAG_MEMORY * lagNanos));
            then.accept(report);
        });
    }

    /** Sends a message to the root of the tree. */
    void tell(Message message) {
        session.send(coordinator, 0, message);
    }

    /** Returns what was to follow the wave that has just been answered. */
    Consumer<Message.Report> answered() {
        Consumer<Message.Report> then = requireNonNull(awaiting);
        awaiting = null;
        return then;
    }

    /** Runs an action after a pause that is small against the time that the attempt has taken. */
    void afterPause(Runnable action) {
        long leastNanos = Math.min(
                MAX_LINK_PAUSE_NANOS,
                LINK_PAUSE_NANOS * Math.min(span, session.group().nodes()));
        later = action;
        dueNanos = now() + Math.max(leastNanos, Math.min(MAX_PAUSE_NANOS, (now() - startNanos) / PAUSES_PER_RUN));
    }

    /** Runs an action after the shortest pause, while the workers stand still. */
    void soon(Runnable action) {
        later = action;
        dueNanos = now() + MIN_PAUSE_NANOS;
    }

    /** Ends the attempt if this mark, which changes with any progress, has stood still for long. */
    void requireProgress(long mark) {
        if (mark != progressMark) {
            progressMark = mark;
            progressNanos = now();
        } else if (session.group().nodes() > 1 && now() - progressNanos > STALL_NANOS) {
            throw new InterruptedAttemptException("a message was lost");
        }
    }

    /** Does what is due, and returns the nanoseconds until the next thing is. */
    long advance() {
        long leftNanos = dueNanos - now();
        if (later != null && leftNanos <= 0) {
            Runnable action = later;
            later = null;
            action.run();
            return 0;
        }
        if (awaiting != null && leftNanos <= 0 && session.group().nodes() > 1) {
            throw new InterruptedAttemptException("a node does not answer");
        }
        return leftNanos > 0 ? leftNanos : ANSWER_NANOS;
    }

    private long now() {
        return session.environment().nanoTime();
    }
}
