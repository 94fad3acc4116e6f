package org.reachline.check.job;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.PatientPool;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.memory.JobBudget;

/**
 * The threads that read models and take the steps of their jobs. The oldest job goes first, so that one that is nearly
 * done does not wait while newer ones are read. A job queues one step at a time, so the caller limits the queue by
 * limiting its jobs. Thread-safe.
 *
 * <p>A long step gets a thread of its own, so that it holds up no other job. One that neither ends nor polls its
 * {@link Interruption} is stuck: nothing can stop it, but its job is told.
 */
public final class DriverThreads implements AutoCloseable {
    // Time is counted in looks, so that a process that stands still is held against no step.
    private static final Duration LOOK = Duration.ofSeconds(1);
    private static final int LONG_LOOKS = 5;
    private static final int STUCK_LOOKS = 120;

    private final int threads;
    private final PatientPool pool;
    private final Queue<Step> waiting = new PriorityBlockingQueue<>(1, Comparator.comparingLong(step -> step.job));
    private final ScheduledExecutorService watch = new SchedulingThread("job-watch");
    private final Set<Step> running = ConcurrentHashMap.newKeySet();
    private final AtomicLong jobs = new AtomicLong();

    private final class Step implements Runnable {
        private final long job;
        private final JobBudget budget;
        private final Runnable action;
        private final Consumer<Throwable> onStuck;
        private volatile boolean polled;
        private volatile int silentLooks;
        private int looks;

        Step(long job, JobBudget budget, Runnable action, Consumer<Throwable> onStuck) {
            this.budget = budget;
            this.job = job;
            this.action = action;
            this.onStuck = onStuck;
        }

        @Override
        public void run() {
            running.add(this);
            try {
                budget.run(() -> Interruption.run(this::notePoll, action));
            } finally {
                running.remove(this);
            }
        }

        private boolean notePoll() {
            if (!polled) {
                polled = true;
            }
            return false;
        }

        void look() {
            looks++;
            int silent = polled ? 0 : silentLooks + 1;
            polled = false;
            silentLooks = silent;
            if (silent == STUCK_LOOKS) {
                onStuck.accept(
                        new IllegalStateException("no progress for %d s while reading the model or joining its answers"
                                .formatted(LOOK.multipliedBy(STUCK_LOOKS).toSeconds())));
            }
        }
    }

    public DriverThreads(int threads) {
        this(threads, LOOK);
    }

    DriverThreads(int threads, Duration look) {
        this.threads = threads;
        pool = ThreadPools.queueing("job-", threads);
        var _ = watch.scheduleWithFixedDelay(this::look, look.toNanos(), look.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Returns the executor of a job that is newer than all so far. */
    public Executor forNextJob(Consumer<Throwable> onStuck) {
        return forJob(jobs.getAndIncrement(), onStuck);
    }

    /** Returns the executor of a job that goes before all so far. */
    public Executor forUrgentJob(Consumer<Throwable> onStuck) {
        return forJob(-jobs.incrementAndGet(), onStuck);
    }

    private Executor forJob(long job, Consumer<Throwable> onStuck) {
        JobBudget budget = new JobBudget();
        return action -> {
            waiting.add(new Step(job, budget, action, onStuck));
            pool.execute(() -> waiting.remove().run());
        };
    }

    /** Drops the steps that have not begun, and all later ones. */
    public void abandon() {
        watch.shutdownNow();
        pool.shutdownNow();
    }

    /** Waits for the steps so far, unless they are stuck, and drops later ones. */
    @Override
    public void close() {
        pool.shutdown();
        while (!Uninterruptibles.awaitTerminationUninterruptibly(pool, LOOK)
                && (running.isEmpty() || running.stream().anyMatch(step -> step.silentLooks < STUCK_LOOKS))) {
            // Some step is still at work.
        }
        watch.shutdownNow();
    }

    private void look() {
        running.forEach(Step::look);
        int size = threads
                + (int) running.stream()
                        .filter(step -> step.looks >= LONG_LOOKS)
                        .count();
        pool.resize(size);
    }
}
