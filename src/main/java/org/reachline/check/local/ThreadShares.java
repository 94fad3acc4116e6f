package org.reachline.check.local;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;

/**
 * Grows explorations into the threads that nothing else wants, and shrinks them once the threads have been overbooked
 * for a while. Only the runner's thread uses it.
 */
final class ThreadShares {
    private static final Duration GROW_AFTER = Duration.ofMillis(300);
    private static final Duration SHRINK_AFTER = Duration.ofSeconds(1);

    private final int threads;
    private final RunningRuns running;
    private final WaitingRuns waiting;
    private final Stopwatch sinceWithinLimit = Stopwatch.createStarted();

    ThreadShares(int threads, RunningRuns running, WaitingRuns waiting) {
        this.threads = threads;
        this.running = running;
        this.waiting = waiting;
    }

    void adjust() {
        int idle = threads - running.threadsInUse();
        if (idle >= 0) {
            sinceWithinLimit.reset().start();
        }
        boolean overbooked = sinceWithinLimit.elapsed().compareTo(SHRINK_AFTER) > 0;
        List<LocalRun> exploring = running.exploring();
        int share = (threads - running.all.size() + exploring.size()) / Math.max(1, exploring.size());
        for (LocalRun run : exploring) {
            boolean grow = share >= 2 * run.threads() && share - run.threads() <= idle && !waiting.wantThreads();
            boolean shrink = overbooked && share < run.threads();
            if ((grow || shrink) && !run.yielding && run.exploredFor().compareTo(GROW_AFTER) > 0) {
                idle -= share - run.threads();
                requireNonNull(run.exploration).resize(share);
            }
        }
    }
}
