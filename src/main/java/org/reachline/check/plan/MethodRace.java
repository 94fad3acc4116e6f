package org.reachline.check.plan;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.plan.PlannedRun.SpareCore;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.NoVerdictException.Reason;
import org.slf4j.LoggerFactory;

/**
 * Shares a task's cores and memory between a composition and a search, as a {@link MethodPolicy} says, and takes the first answer.
 * Each works on its own threads and knows nothing of the other. The one that is behind rests, and loses no work.
 *
 * <p>Only a lack of memory undoes work. A composition that rests is ended once memory gets short. One that has lacked memory beside
 * the search, or was ended so, gets a last chance when the search is out of room, or is on disk and lends its memory.
 *
 * <p>One thread uses it.
 */
final class MethodRace {
    /** A larger task keeps its composed verdicts without their paths, since exploring it might take hours. */
    private static final long MOST_STATES_EXPLORED_FOR_PATHS = 1_000_000_000;

    private static final Duration WAIT = Duration.ofMillis(20);

    /** A search that is silent for this long loses its forecast's right to work alone, well before it counts as stuck. */
    private static final long MOST_SILENT_MILLIS_ALONE = 10_000;

    /** The failures of a search that need not be those of a composition. */
    private static final Set<Reason> LACKS_OF_ROOM = Set.of(
            Reason.STATE_LIMIT, Reason.OUT_OF_MEMORY, Reason.DISK_FULL, Reason.OVER_BUDGET, Reason.TOO_MANY_PATHS);

    private final PlannedRun run;
    private final Starter starter;
    private final BooleanSupplier memoryIsShort;
    private final SearchCost searchCost = new SearchCost();
    private final CompletableFuture<Void> memoryReturned = new CompletableFuture<>();
    private final Semaphore ends = new Semaphore(0);
    private MethodPolicy policy;
    private Optional<Forecast> compositionForecast = Optional.empty();
    private boolean searching;

    /** Starts a composition. */
    @FunctionalInterface
    interface Starter {
        Composing start(boolean seeksOrder);
    }

    /** How a composition has ended. */
    private enum Ending {
        BY_ITSELF,
        GAVE_WAY,
        OUTRUN
    }

    MethodRace(PlannedRun run, MethodPolicy policy, Starter starter, BooleanSupplier memoryIsShort) {
        this.run = run;
        this.policy = policy;
        this.starter = starter;
        this.memoryIsShort = memoryIsShort;
    }

    /** Composes with no search beside it, for as long as the policy allows. */
    Answer composeAlone() {
        Composing composing = startComposing();
        try {
            while (true) {
                run.showComposingAlone(true);
                awaitBriefly();
                Composing.Standing standing = composing.standing();
                run.throwIfCancelled();
                if (composing.answer().isDone()) {
                    return composing.answer().join();
                }
                if (!MethodPolicy.allowsForced(standing)) {
                    throw new NoVerdictException(
                            Reason.OVER_BUDGET,
                            "composition gave up: it has taken " + standing.millis() / 1_000
                                    + " s, and finds states more slowly than exploration does");
                }
            }
        } finally {
            composing.stop();
        }
    }

    Answer decide() {
        searchAloneUntil(this::firstCompositionIsDue);
        boolean hasSearchMemory = false;
        while (!searchEnded() || lackOfRoom().isPresent()) {
            boolean searchHadNoRoom = hasSearchMemory || searchEnded();
            long earlierMillis = run.composedMillis();
            Composing composing = startComposing();
            Ending ending;
            try {
                ending = supervise(composing, hasSearchMemory);
            } finally {
                composing.stop();
            }
            RaceStanding standing = searchCost.against(composing.standing());
            if (composing.answer().state() == Future.State.SUCCESS) {
                compositionForecast = Optional.of(new Forecast(true, run.composedMillis() - earlierMillis, 1));
                return withPaths(composing);
            } else if (ending == Ending.GAVE_WAY) {
                searchAloneUntil(() -> hasSearchedFor(policy.restartMillis(standing)));
            } else if (ending == Ending.OUTRUN) {
                compositionForecast = policy.cheaperThanWinner(standing);
                break;
            } else {
                run.throwIfCancelled();
                Throwable failure = Failures.cause(composing.answer().exceptionNow());
                if (!Failures.isOutOfMemory(failure) || !run.exploring() || searchHadNoRoom) {
                    return searchedAfter(failure);
                }
                searchAloneUntil(run.explore().borrowMemory(memoryReturned)::isDone);
                hasSearchMemory = true;
            }
        }
        return searched();
    }

    /** Returns what the race teaches, once it is decided. */
    Forecast forecast() {
        return compositionForecast.orElseGet(searchCost::forecast);
    }

    private Ending supervise(Composing composing, boolean hasSearchMemory) {
        boolean resting = false;
        while (!composing.answer().isDone()) {
            observeSearch();
            RaceStanding standing = searchCost.against(composing.standing());
            if (hasSearchMemory || searchEnded()) {
                if (!hasLastChance(standing)) {
                    return Ending.OUTRUN;
                }
                composing.pause(false);
                searching = false;
            } else {
                // A search that traces has all its counts, and needs the core that composes for its paths.
                resting = searchIsTracing() || !policy.mayCompose(standing, resting);
                if (resting && memoryIsShort.getAsBoolean()) {
                    return Ending.GAVE_WAY;
                }
                composing.pause(resting);
                share(
                        !resting,
                        !resting && policy.compositionLeadsGroups(standing),
                        resting || policy.maySearch(standing, run.cores()));
            }
            awaitBriefly();
        }
        return Ending.BY_ITSELF;
    }

    /** Tells whether a composition goes on while the search stands still. A lack of room is reported once it promises nothing. */
    private boolean hasLastChance(RaceStanding standing) {
        if (searchEnded() && lackOfRoom().isEmpty()) {
            return false;
        }
        run.showComposingAlone(true);
        if (!policy.compositionLeadsRetry(standing)) {
            // More nodes would meet the same limit on states.
            lackOfRoom().filter(why -> why.reason() != Reason.STATE_LIMIT).ifPresent(run.outOfRoom()::complete);
        }
        return policy.hasLastChance(standing);
    }

    private boolean firstCompositionIsDue() {
        if (searchCost.silentMillis() >= MOST_SILENT_MILLIS_ALONE) {
            policy = new MethodPolicy(policy.timed(), policy.hasClaims(), Optional.empty());
        }
        return hasSearchedFor(policy.startMillis());
    }

    private boolean hasSearchedFor(long millis) {
        return searchCost.oneCoreMillis() >= millis && !searchIsTracing();
    }

    private void searchAloneUntil(BooleanSupplier enough) {
        while (!enough.getAsBoolean() && !searchEnded()) {
            share(false, false, true);
            observeSearch();
            awaitBriefly();
        }
        observeSearch();
    }

    private void share(boolean composes, boolean needsNoGroup, boolean searches) {
        run.showComposingAlone(needsNoGroup);
        run.spare(composes ? SpareCore.FOR_COMPOSITION : SpareCore.FOR_PATHS);
        searching = searches;
        if (searches && !run.exploring()) {
            wakeAt(run.explore().outcome());
        }
        if (run.exploring()) {
            run.pauseSearch(!searches);
        }
    }

    /** The search may find the paths that a composed answer lacks. */
    private Answer withPaths(Composing composing) {
        Answer composed = composing.answer().resultNow();
        if (!composing.lackedMemoryForPaths()
                || composed.outcome().definitive()
                || composed.states() > MOST_STATES_EXPLORED_FOR_PATHS) {
            return composed;
        }
        try {
            return searched();
        } catch (CompletionException failure) {
            run.throwIfCancelled();
            if (failure.getCause() instanceof NoVerdictException) {
                return composed;
            }
            throw failure;
        }
    }

    /** A search that only hits a limit cannot say why, but the cause that ended the composition often does. */
    private Answer searchedAfter(Throwable cause) {
        if (!(cause instanceof NoVerdictException)) {
            LoggerFactory.getLogger(MethodRace.class).warn("Composition failed, so the task is explored", cause);
            if (cause instanceof RuntimeException) {
                run.forgetInterim();
            }
        }
        try {
            return searched();
        } catch (CompletionException failure) {
            if (Failures.hasReason(cause, Reason.OVER_BUDGET)
                    && failure.getCause() instanceof NoVerdictException limit
                    && (limit.reason() == Reason.STATE_LIMIT || limit.reason() == Reason.OUT_OF_MEMORY)) {
                throw new FailureWithWitnesses(
                        limit.reason(),
                        limit.getMessage() + "; " + cause.getMessage(),
                        FailureWithWitnesses.witnessesOf(limit));
            }
            throw failure;
        }
    }

    private Answer searched() {
        memoryReturned.complete(null);
        share(false, false, true);
        searchAloneUntil(() -> false);
        return run.awaitExploration();
    }

    private void observeSearch() {
        run.throwIfCancelled();
        searchCost.observe(run.searchProgress(), run.cores());
        run.expectCores(policy.expectedCores(searchCost.oneCoreMillis()));
    }

    private boolean searchEnded() {
        return run.exploring() && run.explore().outcome().isDone();
    }

    private boolean searchIsTracing() {
        return !searchEnded() && run.searchProgress().phase() == Progress.Phase.TRACING;
    }

    private Optional<NoVerdictException> lackOfRoom() {
        Future<Outcome> search = run.explore().outcome();
        return search.state() == Future.State.FAILED
                        && search.exceptionNow() instanceof NoVerdictException failure
                        && LACKS_OF_ROOM.contains(failure.reason())
                ? Optional.of(failure)
                : Optional.empty();
    }

    /** Waits for a moment, or until either method ends. */
    private void awaitBriefly() {
        if (!Uninterruptibles.tryAcquireUninterruptibly(ends, WAIT) && searching) {
            searchCost.pass(WAIT.toNanos());
        }
    }

    private Composing startComposing() {
        Composing composing = starter.start(policy.seeksOrder(searchCost.oneCoreMillis()));
        wakeAt(composing.answer());
        return composing;
    }

    private void wakeAt(CompletableFuture<?> end) {
        var _ = end.whenComplete((_, _) -> ends.release());
    }
}
