package org.reachline.check.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.plan.PlannedRun.SpareCore;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.NoVerdictException.Reason;
import org.slf4j.LoggerFactory;

/**
 * Runs compositions and a search of one task as a {@link MethodPolicy} allows, and takes the first answer. The search is
 * only paused, unless it is on disk and a composition needs its memory. A composition that loses is ended, which frees its memory.
 *
 * <p>One thread uses it. That thread composes, and steers the search whenever the composition polls its budget.
 */
final class MethodRace {
    /** A larger task keeps its composed verdicts without their paths, since exploring it might take hours. */
    private static final long MOST_STATES_EXPLORED_FOR_PATHS = 1_000_000_000;

    private static final long WAIT_MILLIS = 20;

    /** A search that is silent for this long loses its forecast's right to work alone, well before it counts as stuck. */
    private static final long MOST_SILENT_MILLIS_ALONE = 10_000;

    /** A search starts narrow, so the forecast's cores count for this part of the forecast's time. */
    private static final double WIDENING_PART = 0.25;

    /** A group may outrun a composition that is nearly done and this much cheaper. Similar tasks are then composed. */
    private static final int CHEAPER_FACTOR = 5;

    /** Once the search is out of room, composition may go on until it has had this many times the search's time. */
    private static final int LAST_CHANCE_FACTOR = 4;

    private static final long LEAST_LAST_CHANCE_MILLIS = 2_000;
    private static final long MOST_LAST_CHANCE_MILLIS = TimeUnit.MINUTES.toMillis(1);

    /** Composition has stalled once it has found no more states for this long, and for some times as long as it took. */
    private static final long LEAST_STALL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int STALL_FACTOR = 3;

    /** The failures of a search that need not be those of a composition. */
    private static final Set<Reason> LACKS_OF_ROOM = Set.of(
            Reason.STATE_LIMIT, Reason.OUT_OF_MEMORY, Reason.DISK_FULL, Reason.OVER_BUDGET, Reason.TOO_MANY_PATHS);

    private final PlannedRun run;
    private final boolean timed;
    private final Optional<Forecast> searchForecast;
    private final LongSupplier lapNanos;
    private final long maxStates;
    private final SearchCost searchCost = new SearchCost();
    private final Map<String, ComponentUse> components = new LinkedHashMap<>();
    private final CompletableFuture<Void> memoryReturned = new CompletableFuture<>();
    private boolean hasSearchMemory;
    private boolean searchPaused;
    private MethodPolicy policy;
    private long allComposedNanos;
    private Optional<Forecast> compositionForecast = Optional.empty();

    /**
     * @param timed whether the task has clocks
     * @param lapNanos gives the time that this thread has worked since it was last asked
     */
    MethodRace(PlannedRun run, boolean timed, Optional<Forecast> forecast, LongSupplier lapNanos, long maxStates) {
        this.run = run;
        this.timed = timed;
        this.lapNanos = lapNanos;
        this.maxStates = maxStates;
        searchForecast = forecast.filter(past -> !past.composed());
        policy = MethodPolicy.first(timed, forecast);
    }

    Answer decide(Function<Budget, Answer> compose) {
        while (hasSearchMemory || awaitTrial()) {
            boolean searchWasOver = searchEnded();
            Trial trial = new Trial();
            try {
                Answer answer = compose.apply(trial);
                trial.charge();
                compositionForecast = Optional.of(new Forecast(true, trial.millis(), 1));
                boolean explorable = trial.lacksPaths && trial.knownStates <= MOST_STATES_EXPLORED_FOR_PATHS;
                return explorable && !answer.outcome().definitive() ? searchedOr(answer) : answer;
            } catch (NoVerdictException lost) {
                if (trial.ending == Ending.NONE) {
                    boolean starved = Failures.isOutOfMemory(lost) && run.exploring() && !searchWasOver;
                    if (!starved || hasSearchMemory || !awaitSearchMemory()) {
                        return searchedAfter(lost);
                    }
                } else if (trial.ending == Ending.OUTRUN) {
                    break;
                }
            } catch (RuntimeException | VirtualMachineError fault) {
                LoggerFactory.getLogger(MethodRace.class).warn("Composition failed, so the task is explored", fault);
                if (fault instanceof RuntimeException) {
                    run.forgetInterim();
                }
                break;
            }
        }
        return searched();
    }

    /** Returns what the race teaches, once it is decided. */
    Forecast forecast() {
        return compositionForecast.orElseGet(searchCost::forecast);
    }

    /** Why the race ended a composition. */
    private enum Ending {
        NONE,
        DROPPED,
        OUTRUN
    }

    /** The budget of one composition. */
    private final class Trial implements Budget {
        private long nanos;
        private long preparationMillis;
        private long knownStates;
        private boolean allKnown;
        private boolean lacksPaths;
        private long grownAtNanos;
        private Ending ending = Ending.NONE;

        Trial() {
            var _ = lapNanos.getAsLong();
            run.spare(SpareCore.FOR_COMPOSITION);
        }

        @Override
        public void poll(long statesKnown) {
            charge();
            if (knownStates == 0) {
                preparationMillis = Math.min(millis(), policy.mostPreparationMillis());
            }
            long known = Math.min(statesKnown, maxStates);
            grownAtNanos = known > knownStates ? nanos : grownAtNanos;
            knownStates = known;
            while (true) {
                run.throwIfCancelled();
                boolean searchEnded = searchEnded();
                RaceStanding standing = standing();
                if (searchEnded) {
                    requireLastChance(standing);
                    return;
                }
                if (hasSearchMemory) {
                    showComposition(true);
                    if (!hasLastChance(standing)) {
                        throw end(Ending.OUTRUN);
                    }
                    return;
                }
                if (policy.dropsComposition(standing)) {
                    policy = policy.next(standing);
                    throw end(Ending.DROPPED);
                }
                // A search that traces has all its counts, and needs the core that composes for its paths.
                boolean tracing = searchIsTracing();
                int cores = run.cores();
                showComposition(!tracing && policy.compositionLeadsGroups(standing));
                boolean maySearch = tracing || policy.maySearch(standing, cores);
                if (maySearch || run.exploring()) {
                    run.explore();
                    pauseSearch(!maySearch);
                }
                if (!tracing && policy.mayCompose(standing, cores)) {
                    return;
                }
                awaitSearchBriefly();
            }
        }

        @Override
        public void allStatesKnown() {
            allKnown = true;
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
        public void lacksMemoryForPaths() {
            lacksPaths = true;
        }

        @Override
        public boolean seeksOrderFirst() {
            return policy.seeksOrder();
        }

        @Override
        public void used(ComponentUse use) {
            components.putIfAbsent(use.instance(), use);
        }

        void charge() {
            long lap = lapNanos.getAsLong();
            nanos += lap;
            allComposedNanos += lap;
            passSearchTime(lap);
        }

        long millis() {
            return TimeUnit.NANOSECONDS.toMillis(nanos);
        }

        /** A composition that has long found no more states promises nothing, unless there are no more to find. */
        private RaceStanding standing() {
            Progress search = observeSearch();
            boolean stalled =
                    !allKnown && nanos - grownAtNanos > Math.max(LEAST_STALL_NANOS, STALL_FACTOR * grownAtNanos);
            return new RaceStanding(
                    millis() - preparationMillis,
                    stalled ? 0 : knownStates,
                    allKnown,
                    searchCost.oneCoreMillis(),
                    search.states());
        }

        /** Ends the composition, unless the search has ended for lack of room and the composition still has time. */
        private void requireLastChance(RaceStanding standing) {
            Optional<NoVerdictException> lack = lackOfRoom();
            if (lack.isPresent()) {
                showComposition(true);
                if (policy.compositionLeadsRetry(standing)) {
                    return;
                }
                // More nodes would meet the same limit on states.
                lack.filter(why -> why.reason() != Reason.STATE_LIMIT).ifPresent(run.outOfRoom()::complete);
                if (hasLastChance(standing)) {
                    return;
                }
            } else if (allKnown && CHEAPER_FACTOR * millis() < standing.searchedMillis()) {
                compositionForecast = Optional.of(new Forecast(true, millis(), 1));
            }
            throw end(Ending.OUTRUN);
        }

        private boolean hasLastChance(RaceStanding standing) {
            long lastChanceMillis = Math.clamp(
                    LAST_CHANCE_FACTOR * standing.searchedMillis(), LEAST_LAST_CHANCE_MILLIS, MOST_LAST_CHANCE_MILLIS);
            return policy.compositionLeads(standing) || standing.composedMillis() < lastChanceMillis;
        }

        private NoVerdictException end(Ending why) {
            ending = why;
            return new NoVerdictException(Reason.OVER_BUDGET, "exploration is ahead");
        }
    }

    /** Lets the search work alone. Returns true once a trial is due or the search is out of room, and false at its end. */
    private boolean awaitTrial() {
        while (searchCost.oneCoreMillis() < policy.startMillis() || searchIsTracing()) {
            searchAloneBriefly();
            if (searchEnded()) {
                return lackOfRoom().isPresent();
            }
            if (allComposedNanos == 0 && searchCost.silentMillis() >= MOST_SILENT_MILLIS_ALONE) {
                policy = MethodPolicy.first(timed, Optional.empty());
            }
        }
        return true;
    }

    /** Lets the search work alone. Returns true once it is out of room or has lent its memory, and false at another end. */
    private boolean awaitSearchMemory() {
        Future<Void> lent = run.explore().borrowMemory(memoryReturned);
        while (!lent.isDone() && !searchEnded()) {
            searchAloneBriefly();
        }
        hasSearchMemory = !searchEnded() || lackOfRoom().isPresent();
        return hasSearchMemory;
    }

    /** The search may find the paths that a composed answer lacks. */
    private Answer searchedOr(Answer composed) {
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
    private Answer searchedAfter(NoVerdictException lost) {
        try {
            return searched();
        } catch (CompletionException failure) {
            if (lost.reason() == Reason.OVER_BUDGET
                    && failure.getCause() instanceof NoVerdictException limit
                    && (limit.reason() == Reason.STATE_LIMIT || limit.reason() == Reason.OUT_OF_MEMORY)) {
                throw new FailureWithWitnesses(
                        limit.reason(),
                        limit.getMessage() + "; " + lost.getMessage(),
                        FailureWithWitnesses.witnessesOf(limit));
            }
            throw failure;
        }
    }

    /** The spaces that a losing composition got to were still built or reused, and tell which modules changed. */
    private Answer searched() {
        memoryReturned.complete(null);
        do {
            searchAloneBriefly();
        } while (!searchEnded());
        Outcome outcome = run.awaitExploration().outcome();
        long built = components.values().stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, components.size() - built, 0, 0, 0));
        return new Answer(outcome.withWork(work), Source.EXPLORED, List.copyOf(components.values()));
    }

    private void searchAloneBriefly() {
        showComposition(false);
        run.spare(SpareCore.FOR_PATHS);
        pauseSearch(false);
        observeSearch();
        awaitSearchBriefly();
        observeSearch();
    }

    private void pauseSearch(boolean pause) {
        searchPaused = pause;
        run.pauseSearch(pause);
    }

    private void passSearchTime(long nanos) {
        if (run.exploring() && !searchPaused && !hasSearchMemory && !searchEnded()) {
            searchCost.pass(nanos);
        }
    }

    private Progress observeSearch() {
        Progress search = run.searchProgress();
        searchCost.observe(search, run.cores());
        run.expectCores(searchForecast
                .filter(past -> searchCost.oneCoreMillis() < WIDENING_PART * past.cpuMillis())
                .map(Forecast::usefulCores)
                .orElse(1));
        return search;
    }

    private void showComposition(boolean alone) {
        run.showComposition(TimeUnit.NANOSECONDS.toMillis(allComposedNanos), alone);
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

    private void awaitSearchBriefly() {
        try {
            run.explore().outcome().get(WAIT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException runningOrFailed) {
            // The caller looks at the search next.
            passSearchTime(TimeUnit.MILLISECONDS.toNanos(WAIT_MILLIS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Failures.cancelled();
        }
    }
}
