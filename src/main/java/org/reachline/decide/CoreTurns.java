package org.reachline.decide;

import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.Interruption;

/** Lets only as many pieces of work run at once as there are cores, whose number may change at any time. Thread-safe. */
final class CoreTurns {
    /** So often a waiting thread looks for further cores, and for an interruption. */
    private static final Duration LOOK = Duration.ofMillis(50);

    private static final Duration STINT = Duration.ofMillis(20);

    private final IntSupplier cores;
    private final Monitor monitor = new Monitor(true);
    private final Monitor.Guard coreIsFree;
    private final AtomicInteger running = new AtomicInteger();

    CoreTurns(IntSupplier cores) {
        this.cores = cores;
        coreIsFree = monitor.newGuard(() -> running.get() < this.cores.getAsInt());
    }

    <T> T take(Supplier<T> work) {
        while (!monitor.enterWhenUninterruptibly(coreIsFree, LOOK)) {
            Interruption.poll();
        }
        running.incrementAndGet();
        monitor.leave();
        try {
            AtomicLong restedAtNanos = new AtomicLong(System.nanoTime());
            return Interruption.call(() -> restIfTooMany(restedAtNanos), work);
        } finally {
            monitor.enter();
            running.decrementAndGet();
            monitor.leave();
        }
    }

    /**
     * Pieces that run on after their cores were taken share those that are left, by resting in turn. None waits for another's end, since it may hold a lock
     * that the other needs. Returns false.
     */
    private boolean restIfTooMany(AtomicLong restedAtNanos) {
        int allowed = cores.getAsInt();
        int surplus = running.get() - allowed;
        if (surplus > 0 && System.nanoTime() - restedAtNanos.get() > STINT.toNanos()) {
            Uninterruptibles.sleepUninterruptibly(STINT.multipliedBy(surplus).dividedBy(allowed));
            restedAtNanos.set(System.nanoTime());
        }
        return false;
    }
}
