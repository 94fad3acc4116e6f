package org.reachline.platform.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Starts every thread of ours. While the process is at its limit on threads, a thread starts late, and its caller goes on. So a
 * lack of threads looks like a busy machine to all other code, and never like the lack of memory that Java calls it. A process
 * that can start none for five minutes cannot go on, and {@linkplain ThreadFailures ends} with that cause. Thread-safe.
 */
public final class ThreadStarter {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final int TRIES_TO_WARN = 20;

    /** That takes longer than it does to end stuck work, which gives its threads back. */
    private static final int MOST_TRIES = 6_000;

    private static final BlockingQueue<Runnable> LATE = new LinkedBlockingQueue<>();
    private static final AtomicBoolean KEEPS_A_CARRIER = new AtomicBoolean();

    static {
        Thread.ofPlatform().daemon().name("thread-starter").start(() -> {
            while (true) {
                await(Uninterruptibles.takeUninterruptibly(LATE));
            }
        });
        // The JDK starts the thread of all futures' timers at their first use, and does not wait for it.
        CompletableFuture.delayedExecutor(0, TimeUnit.SECONDS, Runnable::run).execute(() -> {});
    }

    private ThreadStarter() {}

    /** Runs some work on a daemon thread of its own. */
    public static void start(String name, Runnable work) {
        start(Thread.ofPlatform().daemon().name(name).unstarted(work));
    }

    /** Starts a platform thread. Joining it does not wait for a late start. */
    public static void start(Thread thread) {
        patiently(thread::start);
    }

    /** Runs some work on a virtual thread, which may need a new carrier. */
    public static void startVirtual(Runnable work) {
        // The failure does not tell whether another carrier has taken the thread up.
        AtomicBoolean taken = new AtomicBoolean();
        patiently(() -> Thread.startVirtualThread(() -> {
            if (!taken.getAndSet(true)) {
                work.run();
            }
        }));
    }

    /**
     * Keeps one carrier from ending as idle, for as long as the process lasts. A virtual thread that is woken while there is
     * none, and none can start, is never run.
     */
    public static void keepACarrier() {
        if (!KEEPS_A_CARRIER.getAndSet(true)) {
            startVirtual(() -> {
                while (true) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                }
            });
        }
    }

    /** Does something that may have to start a thread, now or once it can. It must bear being repeated after that failure. */
    static void patiently(Runnable starting) {
        try {
            starting.run();
        } catch (OutOfMemoryError _) {
            LATE.add(starting);
        }
    }

    /** Does the same, but makes its caller wait. */
    static void await(Runnable starting) {
        repeat(starting, RETRY_PAUSE);
    }

    static void repeat(Runnable starting, Duration pause) {
        for (int tries = 1; ; tries++) {
            try {
                starting.run();
                return;
            } catch (OutOfMemoryError lack) {
                if (tries == MOST_TRIES) {
                    throw lack;
                }
                if (tries == TRIES_TO_WARN) {
                    LoggerFactory.getLogger(ThreadStarter.class).warn("Work waits for a thread: {}", lack.getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(pause);
            }
        }
    }
}
