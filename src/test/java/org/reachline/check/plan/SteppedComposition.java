package org.reachline.check.plan;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;

/**
 * A composition that moves in step with its race, so that tests are exact. Each poll takes two seconds, and returns once the race
 * has seen it, has shared out the cores, and looks again.
 */
final class SteppedComposition implements Composing {
    private static final Duration POLL = Duration.ofSeconds(2);

    private final PlannedRun run;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final Semaphore mayWork = new Semaphore(0);
    private final Semaphore hasWorked = new Semaphore(0);
    private Standing standing = new Standing(0, 0, 0, 0);
    private boolean allKnown;
    private boolean lacksPaths;
    private boolean mayGoOn;
    private boolean stopped;
    private boolean neverPaused;

    SteppedComposition(PlannedRun run, Function<Budget, Answer> compose) {
        this.run = run;
        var _ = answer.completeAsync(
                        () -> compose.apply(new Polls()), Thread.ofPlatform().daemon()::start)
                .whenComplete((_, _) -> hasWorked.release());
        hasWorked.acquireUninterruptibly();
    }

    /** Makes it take a step at every look, for a race that shares out no cores. */
    Composing neverPaused() {
        neverPaused = true;
        return this;
    }

    @Override
    public CompletableFuture<Answer> answer() {
        if ((mayGoOn || neverPaused) && !answer.isDone()) {
            mayGoOn = false;
            mayWork.release();
            hasWorked.acquireUninterruptibly();
        }
        return answer;
    }

    @Override
    public Standing standing() {
        return standing;
    }

    @Override
    public boolean lackedMemoryForPaths() {
        return lacksPaths;
    }

    @Override
    public void pause(boolean paused) {
        mayGoOn = !paused;
    }

    @Override
    public void stop() {
        stopped = true;
        mayGoOn = true;
        var _ = answer();
    }

    private final class Polls implements Budget {
        @Override
        public void poll(long states) {
            long millis = standing.millis() + POLL.toMillis();
            standing = new Standing(
                    millis,
                    states,
                    allKnown ? POLL.toMillis() : 0,
                    states > standing.states() ? millis : standing.grownAtMillis());
            run.addComposedNanos(POLL.toNanos());
            hasWorked.release();
            mayWork.acquireUninterruptibly();
            if (stopped) {
                throw Failures.cancelled();
            }
        }

        @Override
        public void allStatesKnown() {
            allKnown = true;
        }

        @Override
        public void lacksMemoryForPaths() {
            lacksPaths = true;
        }

        @Override
        public void used(ComponentUse use) {
            run.noteComponent(use);
        }
    }
}
