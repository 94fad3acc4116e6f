package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.SearchMessage;
import org.reachline.platform.memory.MemoryPool;

/**
 * Drives one worker of a run after another, so that tables can pass from attempt to attempt without leaving the thread that made them.
 * Between two workers it keeps the tables for a short while, unless other work needs their memory. Thread-safe.
 */
public final class WorkerThread extends Actor {
    /** That is enough to notice a loss and to elect a new leader. */
    private static final long KEEPING_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Kept tables give way once other work has taken this part of the memory that they had left free. */
    private static final double MOST_TAKEN = 0.5;

    private final SearchEnvironment environment;

    /** The worker at work comes first. Guarded by this. */
    private final Deque<Turn> turns = new ArrayDeque<>();

    private boolean closed;
    private volatile boolean unwanted;
    private @Nullable SurvivingTables kept;
    private long keptSinceNanos;
    private long usedBytesThen;

    private record Turn(SearchWorker worker, Runnable afterwards) {}

    public WorkerThread(SearchEnvironment environment) {
        this.environment = environment;
    }

    /**
     * Adds a worker, which begins once the one before has ended, and returns it. There is none if this has already ended.
     *
     * @param afterwards is run when that worker has ended
     */
    public synchronized Optional<Actor> add(SearchSession session, int number, Runnable afterwards) {
        if (closed) {
            return Optional.empty();
        }
        SearchWorker worker = new SearchWorker(session, number);
        worker.wakeBy(this::wake);
        worker.meterBy(this::processorNanos);
        turns.add(new Turn(worker, afterwards));
        wake();
        return Optional.of(worker);
    }

    /** Ends its workers, and returns whether they may leave tables for a further one. */
    public synchronized boolean park() {
        if (turns.size() == 1 && !turns.element().worker().hasTablesToKeep() && kept == null) {
            stop();
            return false;
        }
        turns.forEach(turn -> turn.worker().post(new SearchMessage.Park()));
        return true;
    }

    /** Ends its workers at once, and frees their tables. */
    public synchronized void stop() {
        unwanted = true;
        turns.forEach(turn -> turn.worker().post(new SearchMessage.Stop()));
        wake();
    }

    @Override
    protected long advance() {
        Turn turn;
        synchronized (this) {
            turn = turns.peek();
            closed = turn == null && (kept == null || mustGiveWay());
            if (turn != null && kept != null) {
                turn.worker().inherit(kept);
                kept = null;
            }
        }
        if (turn != null) {
            return drive(turn);
        }
        if (closed) {
            if (kept != null) {
                kept.close();
            }
            end();
        }
        return LOOK_NANOS;
    }

    private long drive(Turn turn) {
        long restNanos = turn.worker().doWork();
        if (restNanos != ENDED) {
            return restNanos;
        }
        synchronized (this) {
            kept = turn.worker().leftTables();
            turns.remove();
        }
        if (kept != null) {
            keptSinceNanos = environment.nanoTime();
            usedBytesThen = environment.memory().usedBytes();
        }
        turn.afterwards().run();
        return advance();
    }

    private boolean mustGiveWay() {
        MemoryPool memory = environment.memory();
        return unwanted
                || environment.nanoTime() - keptSinceNanos > KEEPING_NANOS
                || memory.usedBytes() - usedBytesThen > MOST_TAKEN * (double) (memory.limitBytes() - usedBytesThen);
    }

    @Override
    protected void receive(SearchMessage message) {
        throw new IllegalStateException("messages go to its workers");
    }

    /** Its workers deal with their own failures, so this is one in freeing tables, or a full heap between two calls. */
    @Override
    protected synchronized void fail(SearchMessage.Failure failure) {
        if (closed) {
            end();
        } else if (!turns.isEmpty()) {
            turns.element().worker().fail(failure);
        }
    }
}
