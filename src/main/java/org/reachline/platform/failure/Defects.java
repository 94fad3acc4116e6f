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

    /** Takes note of a failure of some work, if it {@link #isOne is a defect}. */
    public static void note(String what, Throwable failure) {
        if (isOne(failure)) {
            Throwable defect = Completions.unwrap(failure);
            LoggerFactory.getLogger(Defects.class).error("Internal error in {}", what, defect);
            var _ = FIRST.offer(defect);
        }
    }

    /** Whether no limit, disk, link or order to stop explains a failure. */
    public static boolean isOne(Throwable failure) {
        return switch (Completions.unwrap(failure)) {
            case FormatMismatchException _ -> true;
            case NoVerdictException _,
                    OrdinaryFault _,
                    OutOfMemoryError _,
                    IOException _,
                    UncheckedIOException _,
                    CancellationException _,
                    RejectedExecutionException _ -> false;
            default -> true;
        };
    }

    /** Returns the first few since the last call. */
    public static List<Throwable> drain() {
        List<Throwable> defects = new ArrayList<>();
        FIRST.drainTo(defects);
        return defects;
    }
}
