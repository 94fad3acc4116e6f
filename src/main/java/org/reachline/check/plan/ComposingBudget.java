package org.reachline.check.plan;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.compose.SavedCount;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.TraceAllowance;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;

/** Shows in a run what its composition does, and ends that once the run is cancelled. The composing thread makes it. */
final class ComposingBudget implements Budget {
    /** What a composition may take if the user allows no search: a fixed time, and that of a slow search. */
    private static final long FORCED_MILLIS = 120_000;

    private static final double FORCED_MILLIS_PER_STATE = 150e-6;

    private final PlannedRun run;
    private final CheckOptions options;
    private final LongSupplier workedMillis;
    private final TraceAllowance traces;
    private CountCheckpoints checkpoints = CountCheckpoints.onlyReading(Optional.empty());
    private volatile long moments;
    private volatile long countedStates = Long.MAX_VALUE;
    private volatile long mostShownStates = Long.MAX_VALUE;
    private volatile boolean allKnown;
    private boolean nextPollHasAll;
    private volatile @Nullable ClaimAtHand judging;

    ComposingBudget(PlannedRun run, CheckOptions options, TraceAllowance traces) {
        this(run, options, traces, new WorkClock()::millis);
    }

    ComposingBudget(PlannedRun run, CheckOptions options, TraceAllowance traces, LongSupplier workedMillis) {
        this.workedMillis = workedMillis;
        this.traces = traces;
        this.run = run;
        this.options = options;
    }

    /** Ends a composition that has no search to give way to, once it is slower than any search. */
    static void requireHeadway(long millis, long states) {
        if (millis > FORCED_MILLIS + FORCED_MILLIS_PER_STATE * states) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET,
                    "composition gave up: it has taken " + millis / 1_000
                            + " s, and finds states more slowly than exploration does");
        }
    }

    void saveTo(CountCheckpoints keeper) {
        checkpoints = keeper;
    }

    /** See {@link Progress.Phase#COMPOSING}. Any thread may call it. */
    Progress progress() {
        boolean all = allKnown;
        long states = states();
        return new Progress(states, all ? 0 : 1, Progress.Phase.COMPOSING, workedMillis.getAsLong(), 1, 0)
                .withJudging(judging);
    }

    /** States beyond the limit do not count, since no search would go on to find them. */
    private long states() {
        return Longs.min(moments, countedStates, options.maxStates(), mostShownStates);
    }

    /**
     * The search beside it counts zones, or may turn to those, whose cost says nothing about states. So states would promise a lead that it does not have. The
     * first one is still shown, since the time until then counts as preparation.
     */
    void showOnlyFirstState() {
        mostShownStates = 1;
    }

    @Override
    public void poll(long statesKnown) {
        moments = statesKnown;
        allKnown = nextPollHasAll;
        Interruption.awaitEndOfPause();
        run.throwIfCancelled();
        checkpoints.poll(workedMillis.getAsLong(), run.isSuspending());
        if (traces.isSpent(workedMillis.getAsLong())) {
            // The answer so far stands.
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET, "composition gave up its search for traces");
        }
        if (options.method() == CheckOptions.Method.COMPOSE) {
            requireHeadway(workedMillis.getAsLong(), states());
        }
    }

    @Override
    public void allStatesKnown() {
        nextPollHasAll = true;
    }

    @Override
    public void interim(Outcome outcome, List<ComponentUse> used) {
        Answer soFar = new Answer(outcome, Source.COMPOSED, used);
        countedStates = soFar.states();
        run.showInterim(soFar);
        if (outcome.knowsTimeLocks() && run.shared.addedTo(outcome).undecidedClaims() == 0) {
            traces.begin(workedMillis.getAsLong());
        }
    }

    @Override
    public void judging(@Nullable ClaimAtHand claim) {
        judging = claim;
    }

    @Override
    public ClaimSharing sharing() {
        return run.shared;
    }

    @Override
    public void lacksMemoryForPaths() {
        run.lackedRoomForPaths = true;
    }

    @Override
    public Optional<SavedCount> savedCount() {
        return checkpoints.takeEarlier();
    }

    @Override
    public boolean wantsSavedCount() {
        return checkpoints.isDue();
    }

    @Override
    public void saveCount(Supplier<Optional<SavedCount>> copy) {
        checkpoints.save(copy, workedMillis);
    }

    @Override
    public boolean seeksOrderFirst() {
        return run.role.seeksOrder();
    }
}
