package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.task.NoVerdictException;
import org.reachline.task.NoVerdictException.Reason;
import org.reachline.task.Outcome;
import org.reachline.task.Work;
import org.slf4j.LoggerFactory;

/**
 * Runs one composition against an exploration of the same task, and takes whichever answers first. The composition
 * runs on the calling thread; its polls start the exploration, pause it at its {@link Pace}, or end it.
 */
final class Race implements Budget {
    private static final long PAUSE_MILLIS = 20;

    /** Once exploration is out of room, composition is the only hope, and gets this many times the time so far. */
    private static final int LAST_CHANCE_FACTOR = 4;

    /** The failures of an exploration that need not be those of a composition. */
    private static final Set<Reason> LACKS_OF_ROOM = Set.of(Reason.OUT_OF_MEMORY, Reason.DISK_FULL, Reason.OVER_BUDGET);

    private final PlannedRun run;
    private final IntSupplier threads;
    private final Pace pace;
    private final WorkClock workClock = new WorkClock();
    private final List<ComponentUse> components = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private final long maxStates;
    private long polledNanos = startNanos;
    private long lastChanceNanos;
    private boolean outrun;

    Race(PlannedRun run, IntSupplier threads, Pace pace, long maxStates) {
        this.run = run;
        this.threads = threads;
        this.pace = pace;
        this.maxStates = maxStates;
    }

    Answer decide(Function<Budget, Answer> compose) {
        try {
            return compose.apply(this);
        } catch (NoVerdictException lost) {
            return outrun ? explored() : exploredAfter(lost);
        } catch (RuntimeException | VirtualMachineError fault) {
            LoggerFactory.getLogger(Race.class).warn("Composition failed, so the task is explored", fault);
            return explored();
        }
    }

    @Override
    public void poll(long statesKnown) {
        run.throwIfCancelled();
        advanceClock();
        pace.composed(workClock.lap(), Math.min(statesKnown, maxStates));
        if (!run.exploring() && pace.mayComposeAlone(threads.getAsInt())) {
            return;
        }
        CompletableFuture<Outcome> exploration = run.explore().outcome();
        while (!exploration.isDone() && !pace.mayCompose()) {
            pause(exploration);
            advanceClock();
            run.throwIfCancelled();
        }
        if (exploration.isDone() && !(ranOutOfRoom(exploration) && hasLastChance())) {
            outrun = true;
            throw new NoVerdictException(Reason.OVER_BUDGET, "exploration ended first");
        }
    }

    @Override
    public void used(ComponentUse use) {
        components.add(use);
    }

    /** An exploration that only hits a limit cannot say why, but the cause that ended the composition often does. */
    private Answer exploredAfter(NoVerdictException lost) {
        try {
            return explored();
        } catch (CompletionException failure) {
            if (lost.reason() == Reason.OVER_BUDGET
                    && failure.getCause() instanceof NoVerdictException limit
                    && (limit.reason() == Reason.STATE_LIMIT || limit.reason() == Reason.OUT_OF_MEMORY)) {
                throw new NoVerdictException(
                        limit.reason(), limit.getMessage() + "; " + lost.getMessage(), limit.witnesses());
            }
            throw failure;
        }
    }

    /** The spaces that the losing composition got to were still built or reused, and tell which modules changed. */
    private Answer explored() {
        Outcome outcome = run.awaitExploration().outcome();
        long built = components.stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, components.size() - built, 0, 0, 0));
        return new Answer(outcome.withWork(work), Source.EXPLORED, List.copyOf(components));
    }

    private static void pause(CompletableFuture<Outcome> exploration) {
        try {
            exploration.get(PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException runningOrFailed) {
            // The caller looks at the exploration next.
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Failures.cancelled();
        }
    }

    private void advanceClock() {
        long elapsed = System.nanoTime() - polledNanos;
        polledNanos += elapsed;
        if (run.exploring() && lastChanceNanos == 0) {
            pace.explored(elapsed, threads.getAsInt());
        }
    }

    private boolean hasLastChance() {
        if (lastChanceNanos == 0) {
            lastChanceNanos = LAST_CHANCE_FACTOR * (polledNanos - startNanos);
        }
        return polledNanos - startNanos < lastChanceNanos || pace.mayCompose();
    }

    private static boolean ranOutOfRoom(CompletableFuture<Outcome> exploration) {
        return exploration.state() == Future.State.FAILED
                && exploration.exceptionNow() instanceof NoVerdictException failure
                && LACKS_OF_ROOM.contains(failure.reason());
    }
}
