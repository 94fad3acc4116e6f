package org.reachline.model.task;

import com.google.common.math.LongMath;
import java.util.function.IntSupplier;

/** How long a run may go on seeking traces once all its verdicts are known. The rest are then left out. Not thread-safe. */
public final class TraceAllowance {
    /** The processor time that any run may take for them. */
    public static final long LEAST_MILLIS = 120_000;

    private static final int TIMES_THE_VERDICTS = 10;

    /** No save holds a search for traces. Once more than this many have been lost, each further loss halves the time, so that one ends. */
    private static final int FREE_LOSSES = 2;

    private final long leastMillis;
    private final IntSupplier lostSearches;
    private long endMillis = Long.MAX_VALUE;
    private boolean spent;

    public TraceAllowance(long leastMillis) {
        this(leastMillis, () -> 0);
    }

    /** {@code lostSearches} is asked once, as the search begins, how many earlier ones were lost with their nodes. */
    public TraceAllowance(long leastMillis, IntSupplier lostSearches) {
        this.leastMillis = leastMillis;
        this.lostSearches = lostSearches;
    }

    /** Hears that all verdicts are known after so much processor time. Only the first call counts. */
    public void begin(long millis) {
        if (endMillis == Long.MAX_VALUE) {
            int halvings = Math.clamp(lostSearches.getAsInt() - FREE_LOSSES, 0, Long.SIZE - 1);
            long allowed = LongMath.saturatedAdd(TIMES_THE_VERDICTS * millis, leastMillis) >> halvings;
            endMillis = LongMath.saturatedAdd(millis, allowed);
        }
    }

    /** Once true, it stays so, even if the next estimate of the time is lower. */
    public boolean isSpent(long millis) {
        spent |= millis > endMillis;
        return spent;
    }
}
