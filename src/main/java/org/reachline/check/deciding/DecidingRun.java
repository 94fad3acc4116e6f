package org.reachline.check.deciding;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.explore.Assignment;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.CpuMeter;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.StopSignal;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;

/**
 * One attempt of the deciders at a model, as its scheduler sees it. Its interim answer is what the board holds. It has no
 * checkpoint: a later attempt is told that answer, starts from the real runs in it, and finds the finished proofs in the store. Thread-safe.
 */
final class DecidingRun implements TaskRun {
    /** A changed board is copied no more often than this. */
    private static final Duration LEAST_BETWEEN_INTERIMS = Duration.ofMillis(100);

    /** The same for one that only tells anew why some questions are open. */
    private static final Duration LEAST_BETWEEN_OBSTACLES = Duration.ofSeconds(2);

    private static final int MOST_USEFUL_CORES = 32;

    /** How often a run that may give up looks at its progress. */
    private static final long LOOK_MILLIS = 100;

    private final List<Decider> deciders;
    private final Store store;
    private final TimedStore timed;
    private final MemoryPool pool;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final Queue<Decisions> inherited = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean changed = new AtomicBoolean(true);
    private final Stopwatch sinceInterim = Stopwatch.createStarted();
    private final CpuMeter meter = new CpuMeter();
    private final StopSignal signal = new StopSignal();

    private volatile @Nullable Board board;
    private volatile MemoryAccount memory;
    private volatile int cores;

    private volatile boolean givenUp;

    /** Whether the board has had a ruling since the last look at the run's progress. */
    private final AtomicBoolean ruled = new AtomicBoolean();

    /** Whether no decider was cut short by a limit or a defect. Only the deciding thread uses it. */
    private boolean whole = true;

    private Optional<Answer> interim = Optional.empty();
    private long copiedObstacles;

    /** @param generation that of the stored proofs which may be used */
    DecidingRun(
            List<Decider> deciders,
            Store store,
            Supplier<byte[]> generation,
            MemoryPool pool,
            List<Assignment.Member> members) {
        this.deciders = deciders;
        timed = new TimedStore(store, generation);
        this.store = store.equals(Store.NONE) ? store : timed;
        this.pool = pool;
        memory = new MemoryAccount(pool);
        cores = Math.max(1, members.getFirst().threads());
    }

    /** Has it answer with what it knows, once it has had no ruling for some processor time, and for as long as it worked before that. It gets no more than {@code most} in all. */
    void giveUpWhenFruitless(Duration least, Duration most) {
        watchFruits(least.toMillis(), most.toMillis(), 0);
    }

    /** @param fruitfulMillis its processor time when a ruling was last seen */
    private void watchFruits(long leastMillis, long mostMillis, long fruitfulMillis) {
        givenUp = meter.millis() > Math.min(mostMillis, fruitfulMillis + Math.max(leastMillis, fruitfulMillis));
        if (!givenUp && !answer.isDone()) {
            CompletableFuture.delayedExecutor(LOOK_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> watchFruits(
                            leastMillis, mostMillis, ruled.getAndSet(false) ? meter.millis() : fruitfulMillis));
        }
    }

    /** Does the run's work on the calling thread. */
    void complete(Supplier<Answer> work) {
        try {
            answer.complete(Interruption.call(signal::stopsHere, () -> meter.call(work)));
        } catch (RuntimeException | Error failure) {
            answer.completeExceptionally(signal.isCancelled() ? Failures.cancelled() : Failures.cause(failure));
        }
    }

    /**
     * A decider that meets a limit costs only what it would have found. If one shows a defect, its steps may differ from the model's, so all that
     * may rest on its posts is dropped. A lack of memory is thrown once the others have had their turns, if
     * anything is still open, since the scheduler may find more room. That includes a lack which a decider has passed over, lest
     * the store keep what a crowded node could decide as all that can be decided.
     */
    Decisions decide(ModelQuestions questions) {
        Board posted = new Board(questions, () -> {
            changed.set(true);
            ruled.set(true);
        });
        board = posted;
        Throwable shortage = null;
        for (Decider decider : deciders) {
            // A decider skips what is passed, and would then lack the lemmas that it gains by proving it.
            inherited.forEach(earlier -> earlier.postRunsTo(posted));
            long postsBefore = posted.postsOfDeciders();
            try (MemoryAccount own = new MemoryAccount(pool)) {
                memory = own;
                Interruption.run(
                        () -> givenUp, () -> decider.decide(posted, new Resources(() -> cores, own, store, meter)));
                shortage = own.familyRefusal().map(Throwable.class::cast).orElse(shortage);
            } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
                Interruption.poll();
                if (givenUp && failure instanceof CancellationException) {
                    break;
                }
                Defects.note("a decider", failure);
                if (Defects.isOne(failure) && posted.postsOfDeciders() > postsBefore) {
                    posted.distrustDeciders();
                }
                whole &= Failures.hasReason(failure, NoVerdictException.Reason.OVER_BUDGET);
                shortage = Failures.isOutOfMemory(failure) ? failure : shortage;
            }
            Interruption.poll();
        }
        inherited.forEach(earlier -> earlier.postTo(posted));
        changed.set(true);
        if (shortage != null && !givenUp && !posted.isDecided()) {
            copyBoard(posted);
            throw (NoVerdictException) Failures.cause(shortage);
        }
        whole &= !givenUp && posted.trustsDeciders();
        return Decisions.of(posted);
    }

    /** Returns what the proofs that it has found in the store had cost. */
    long savedMillis() {
        return timed.savedMillis();
    }

    boolean isWhole() {
        return whole;
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    /** More nodes cannot give it more memory, so it reports no more than would have it moved to a larger group. */
    @Override
    public Progress progress() {
        return new Progress(
                0,
                0,
                Progress.Phase.DECIDING,
                meter.millis(),
                MOST_USEFUL_CORES,
                Math.min(memory.familyBytes(), pool.limitBytes() / 2));
    }

    @Override
    public void resize(List<Assignment.Member> members) {
        cores = Math.max(1, members.getFirst().threads());
    }

    @Override
    public synchronized Optional<Answer> interim() {
        Board posted = board;
        if (posted != null && (interim.isEmpty() || sinceInterim.elapsed().compareTo(LEAST_BETWEEN_INTERIMS) >= 0)) {
            copyBoard(posted);
        }
        return interim;
    }

    private synchronized void copyBoard(Board posted) {
        long obstacles = posted.obstacleChanges();
        if (changed.getAndSet(false)
                || (obstacles != copiedObstacles && sinceInterim.elapsed().compareTo(LEAST_BETWEEN_OBSTACLES) >= 0)) {
            copiedObstacles = obstacles;
            interim = Optional.of(Answer.of(Decisions.of(posted), Source.PROVED));
            sinceInterim.reset().start();
        }
    }

    @Override
    public void takeDecisions(Decisions earlier) {
        inherited.add(earlier);
    }

    @Override
    public Optional<StopSignal> stopSignal() {
        return Optional.of(signal);
    }

    @Override
    public void cancel() {
        signal.cancel();
    }
}
