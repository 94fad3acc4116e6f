package org.reachline.check.plan;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Outcome;
import org.reachline.platform.concurrent.Interruption;

/** Runs one composition, and shows in its task's run what it does. It knows nothing of any search. */
final class ComposingThread implements Composing, Budget {
    /** Until it has built its components, and perhaps tried some orders, a composition shows no states. */
    private static final long PREPARATION_MILLIS = 800;

    private static final long PREPARATION_WITH_ORDERS_MILLIS = 2_500;

    private final PlannedRun run;
    private final long maxStates;
    private final boolean seeksOrder;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();

    private volatile CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
    private volatile boolean stopped;

    private volatile @Nullable WorkClock clock;
    private volatile long moments;
    private volatile long countedStates = Long.MAX_VALUE;
    private volatile boolean allKnown;
    private volatile boolean lacksPaths;

    private long nanos;
    private long preparationMillis;
    private Standing standing = new Standing(0, 0, 0, 0);

    /** More than {@code maxStates} do not count in its standing, since no search would go on to find them. */
    ComposingThread(PlannedRun run, long maxStates, boolean seeksOrder) {
        this.run = run;
        this.maxStates = maxStates;
        this.seeksOrder = seeksOrder;
    }

    Composing start(Function<Budget, Answer> compose, Executor threads) {
        Supplier<Answer> work = Interruption.shared(() -> {
            clock = new WorkClock();
            return Interruption.call(() -> stopped, () -> compose.apply(this));
        });
        var _ = answer.completeAsync(work, threads);
        return this;
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public Standing standing() {
        WorkClock started = clock;
        long lap = started == null ? 0 : started.lap();
        nanos += lap;
        run.addComposedNanos(lap);
        long allMillis = TimeUnit.NANOSECONDS.toMillis(nanos);
        if (standing.states() == 0) {
            preparationMillis = Math.min(allMillis, seeksOrder ? PREPARATION_WITH_ORDERS_MILLIS : PREPARATION_MILLIS);
        }
        long millis = allMillis - preparationMillis;
        long countMillis = allKnown && !standing.allKnown() ? allMillis + 1 : standing.countMillis();
        long states = Longs.min(moments, countedStates, maxStates);
        standing = new Standing(
                millis, states, countMillis, states > standing.states() ? millis : standing.grownAtMillis());
        return standing;
    }

    @Override
    public boolean lackedMemoryForPaths() {
        return lacksPaths;
    }

    @Override
    public void pause(boolean paused) {
        if (!paused) {
            resumed.complete(null);
        } else if (resumed.isDone()) {
            resumed = new CompletableFuture<>();
        }
    }

    @Override
    public void stop() {
        stopped = true;
        pause(false);
        var _ = answer.handle((_, _) -> true).join();
    }

    @Override
    public void poll(long statesKnown) {
        moments = statesKnown;
        resumed.join();
        run.throwIfCancelled();
        if (stopped) {
            throw Failures.cancelled();
        }
    }

    @Override
    public void allStatesKnown() {
        allKnown = true;
    }

    @Override
    public void interim(Outcome outcome, List<ComponentUse> used) {
        Answer soFar = new Answer(outcome, Source.COMPOSED, used);
        countedStates = soFar.states();
        run.showInterim(soFar);
    }

    @Override
    public void judging(@Nullable ClaimAtHand claim) {
        run.showComposedClaim(claim);
    }

    @Override
    public void lacksMemoryForPaths() {
        lacksPaths = true;
    }

    @Override
    public boolean seeksOrderFirst() {
        return seeksOrder;
    }

    @Override
    public void used(ComponentUse use) {
        run.noteComponent(use);
    }
}
