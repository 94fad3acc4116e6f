package org.reachline.decide;

import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.Interruption;

/** Lets only as many pieces of work run at once as there are cores, whose number may change at any time. Thread-safe. */
final class CoreTurns {
    /** So often a waiting thread looks for further cores, and for an interruption. */
    private static final Duration LOOK = Duration.ofMillis(50);

    private final IntSupplier cores;
    private final Monitor monitor = new Monitor(true);
    private final Monitor.Guard coreIsFree;
    private int running;

    CoreTurns(IntSupplier cores) {
        this.cores = cores;
        coreIsFree = monitor.newGuard(() -> running < this.cores.getAsInt());
    }

    <T> T take(Supplier<T> work) {
        while (!monitor.enterWhenUninterruptibly(coreIsFree, LOOK)) {
            Interruption.poll();
        }
        running++;
        monitor.leave();
        try {
            return work.get();
        } finally {
            monitor.enter();
            running--;
            monitor.leave();
        }
    }
}
