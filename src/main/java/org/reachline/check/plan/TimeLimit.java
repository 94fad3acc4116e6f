package org.reachline.check.plan;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.reachline.compose.Budget;
import org.reachline.task.NoVerdictException;

/**
 * The budget of a composition that has no exploration to race. It ends one that has worked for two minutes longer than
 * exploring the states that it has found would take. One thread uses it.
 */
final class TimeLimit implements Budget {
    private static final Duration ALLOWANCE = Duration.ofMinutes(2);

    private final PlannedRun run;
    private final LongSupplier lapNanos;
    private final long maxStates;
    private long workedNanos;

    /** {@code lapNanos} gives the time worked since it was last asked. */
    TimeLimit(PlannedRun run, LongSupplier lapNanos, long maxStates) {
        this.run = run;
        this.lapNanos = lapNanos;
        this.maxStates = maxStates;
    }

    @Override
    public void poll(long statesKnown) {
        run.throwIfCancelled();
        workedNanos += lapNanos.getAsLong();
        if (workedNanos - ALLOWANCE.toNanos() > Pace.explorationNanos(Math.min(statesKnown, maxStates))) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET,
                    "composition gave up: it has taken "
                            + Duration.ofNanos(workedNanos).toSeconds()
                            + " s, and finds states more slowly than exploration does");
        }
    }
}
