package org.reachline.check.plan;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Outcome;
import org.reachline.platform.failure.NoVerdictException;

/**
 * The budget of a composition with no search beside it. It ends one that has worked for its allowance, plus a little
 * for each state that it has found. One thread uses it.
 */
final class CompositionAlone implements Budget {
    private static final Duration ALLOWANCE = Duration.ofMinutes(2);
    private static final double NANOS_PER_STATE = 150;

    private final PlannedRun run;
    private final LongSupplier lapNanos;
    private final long maxStates;
    private Duration worked = Duration.ZERO;

    /** {@code lapNanos} gives the time worked since it was last asked. */
    CompositionAlone(PlannedRun run, LongSupplier lapNanos, long maxStates) {
        this.run = run;
        this.lapNanos = lapNanos;
        this.maxStates = maxStates;
    }

    @Override
    public void judging(@Nullable ClaimAtHand claim) {
        run.showComposedClaim(claim);
    }

    @Override
    public void interim(Outcome outcome, List<ComponentUse> used) {
        run.showInterim(new Answer(outcome, Source.COMPOSED, used));
    }

    @Override
    public void poll(long statesKnown) {
        run.throwIfCancelled();
        worked = worked.plusNanos(lapNanos.getAsLong());
        run.showComposition(worked.toMillis(), true);
        if (worked.minus(ALLOWANCE).toNanos() > NANOS_PER_STATE * Math.min(statesKnown, maxStates)) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET,
                    "composition gave up: it has taken " + worked.toSeconds()
                            + " s, and finds states more slowly than exploration does");
        }
    }
}
