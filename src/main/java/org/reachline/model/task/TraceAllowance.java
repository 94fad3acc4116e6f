package org.reachline.model.task;

import com.google.common.math.LongMath;

/** How long a run may go on seeking traces once all its verdicts are known. The rest are then left out. Not thread-safe. */
public final class TraceAllowance {
    /** The processor time that any run may take for them. */
    public static final long LEAST_MILLIS = 120_000;

    private static final int TIMES_THE_VERDICTS = 10;

    private final long leastMillis;
    private long endMillis = Long.MAX_VALUE;
    private boolean spent;

    public TraceAllowance(long leastMillis) {
        this.leastMillis = leastMillis;
    }

    /** Hears that all verdicts are known after so much processor time. Only the first call counts. */
    public void begin(long millis) {
        if (endMillis == Long.MAX_VALUE) {
            endMillis = LongMath.saturatedAdd((1 + TIMES_THE_VERDICTS) * millis, leastMillis);
        }
    }

    /** Once true, it stays so, even if the next estimate of the time is lower. */
    public boolean isSpent(long millis) {
        spent |= millis > endMillis;
        return spent;
    }
}
