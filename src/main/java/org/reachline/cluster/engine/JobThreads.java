package org.reachline.cluster.engine;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.check.job.DriverThreads;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.memory.JobBudget;

/**
 * The threads on which a node drives its jobs. Reading a night's models can take a node a minute, and no short job is to wait for that. So
 * small models have threads of their own, and so have the first seconds of every other job, where the newest goes first.
 * The leader limits the jobs of a node, and with them the queues. Thread-safe.
 */
final class JobThreads {
    /** Enough to hide the store's round trips, and few enough that a night's first seconds do not flood it. */
    private static final int LOOKUP_THREADS = 4;

    /** A job whose steps have waited or run for so long on this node is no short one. */
    private static final Duration FRESH = Duration.ofSeconds(5);

    /** Nor is one that arrives later than a change of leader explains. */
    private static final Duration LATEST_ARRIVAL = Duration.ofSeconds(10);

    /** Nor is one that has been here for longer than such a change explains. */
    private static final Duration LONGEST_STAY = Duration.ofSeconds(20);

    /** About what 64 KiB of text come to without loops and modes. */
    private static final long MOST_ELEMENTS_OF_SMALL_MODEL = 50_000;

    private final Ticker clock;
    private final Pools forSmallModels;
    private final Pools forLargeModels;
    private final Pools forFreshJobs;
    private final DriverThreads forOverdueJobs = new DriverThreads(1);

    /** One job's executors. That of its steps is made for what is to be told if one is stuck. */
    record OfJob(Function<Consumer<Throwable>, Executor> steps, Executor lookups) {}

    private record Pools(DriverThreads drivers, ExecutorService lookups) {
        Pools(int threads) {
            this(new DriverThreads(threads), ThreadPools.queueing("lookup-", LOOKUP_THREADS));
        }
    }

    /** Tells whether a job may yet be short. Its waits for the leader hardly count, since a change of leader draws them out. */
    private static final class Freshness {
        private final Duration age;
        private final Stopwatch stay;
        private final Stopwatch work;
        private int openSteps;

        Freshness(Duration age, Ticker clock) {
            this.age = age;
            stay = Stopwatch.createStarted(clock);
            work = Stopwatch.createUnstarted(clock);
        }

        synchronized void open() {
            if (openSteps++ == 0) {
                work.start();
            }
        }

        synchronized void close() {
            if (--openSteps == 0) {
                work.stop();
            }
        }

        synchronized boolean holds() {
            return age.compareTo(LATEST_ARRIVAL) < 0
                    && stay.elapsed().compareTo(LONGEST_STAY) < 0
                    && work.elapsed().compareTo(FRESH) < 0;
        }
    }

    JobThreads(int threads, Ticker clock) {
        this.clock = clock;
        forSmallModels = new Pools(threads);
        forLargeModels = new Pools(threads);
        forFreshJobs = new Pools(1);
    }

    OfJob forSmallModel() {
        return new OfJob(forSmallModels.drivers::forNextJob, forSmallModels.lookups);
    }

    OfJob forLargeModel(LargeModels.Seat seat, Duration age) {
        Freshness fresh = new Freshness(age, clock);
        return new OfJob(
                onStuck -> seat.guard(onEither(
                        forLargeModels.drivers.forNextJob(onStuck), forFreshJobs.drivers.forUrgentJob(onStuck), fresh)),
                onEither(forLargeModels.lookups, forFreshJobs.lookups, fresh));
    }

    /** Loops and modes can make a large model of a short text. So that is first read on trial, which ends as soon as it is too large. */
    OfJob forShortText(Runnable reading, LargeModels.Seat seat, Duration age) {
        CompletableFuture<Boolean> isSmall = CompletableFuture.runAsync(
                        () -> Interruption.run(() -> JobBudget.spentSoFar() > MOST_ELEMENTS_OF_SMALL_MODEL, reading),
                        forSmallModels.drivers.forNextJob(_ -> {}))
                .handle((_, failure) -> failure == null || failure.getCause() instanceof ModelException);
        OfJob small = forSmallModel();
        OfJob large = forLargeModel(seat, age);
        return new OfJob(
                onStuck -> onOneOf(small.steps.apply(onStuck), large.steps.apply(onStuck), isSmall),
                onOneOf(small.lookups, large.lookups, isSmall));
    }

    private static Executor onOneOf(Executor first, Executor second, CompletableFuture<Boolean> takesFirst) {
        return action -> {
            if (takesFirst.isDone()) {
                (takesFirst.join() ? first : second).execute(action);
            } else {
                var _ = takesFirst.thenAccept(isFirst -> (isFirst ? first : second).execute(action));
            }
        };
    }

    /** Returns a further executor for the steps of a job that is at its time limit. */
    Executor forOverdueJob(Consumer<Throwable> onStuck) {
        return forOverdueJobs.forNextJob(onStuck);
    }

    /** Drops the steps that have not begun, and all later ones. */
    void abandon() {
        forOverdueJobs.abandon();
        for (Pools pools : List.of(forSmallModels, forLargeModels, forFreshJobs)) {
            pools.drivers.abandon();
            pools.lookups.shutdownNow();
        }
    }

    /** Queues each action on both executors, and runs it where its turn comes first. So newer jobs cannot keep it waiting for ever. */
    private static Executor onEither(Executor usual, Executor quick, Freshness fresh) {
        return action -> {
            fresh.open();
            AtomicReference<Runnable> unclaimed = new AtomicReference<>(() -> {
                try {
                    action.run();
                } finally {
                    fresh.close();
                }
            });
            Runnable once = () -> unclaimed.getAndSet(() -> {}).run();
            usual.execute(once);
            quick.execute(() -> {
                if (fresh.holds()) {
                    once.run();
                }
            });
        };
    }
}
