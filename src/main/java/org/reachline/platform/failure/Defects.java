package org.reachline.platform.failure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;
import org.reachline.platform.concurrent.Completions;
import org.slf4j.LoggerFactory;

/**
 * The one place that hears of the failures which this process outlives, so that no fallback hides a mistake in the program. Each is logged
 * as an "Internal error", for which the tests and the scripts look. Thread-safe.
 */
public final class Defects {
    private static final BlockingQueue<Throwable> FIRST = new ArrayBlockingQueue<>(16);

    private Defects() {}

    /** Takes note of a failure of some work, unless a limit, a disk, a link or an order to stop explains it.  */
    public static void note(String what, Throwable failure) {
        switch (Completions.unwrap(failure)) {
            case NoVerdictException _,
                    OrdinaryFault _,
                    OutOfMemoryError _,
                    IOException _,
                    UncheckedIOException _,
                    CancellationException _,
                    RejectedExecutionException _ -> {}
            case Throwable defect -> {
                LoggerFactory.getLogger(Defects.class).error("Internal error in {}", what, defect);
                var _ = FIRST.offer(defect);
            }
        }
        ;
    }

    /** Returns the first few since the last call. */
    public static List<Throwable> drain() {
        List<Throwable> defects = new ArrayList<>();
        FIRST.drainTo(defects);
        return defects;
    }
}
