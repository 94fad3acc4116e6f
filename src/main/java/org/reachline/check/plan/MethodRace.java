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
import java.util.function.LongSupplier;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.task.NoVerdictException;
import org.reachline.task.NoVerdictException.Reason;
import org.reachline.task.Outcome;
import org.reachline.task.Progress;
import org.reachline.task.Work;
import org.slf4j.LoggerFactory;

/**
 * Runs a composition and a search of one task as a {@link MethodPolicy} allows, and takes the first answer. Neither
 * method is ever restarted: the one that must wait is paused.
 *
 * <p>One thread uses it. That thread composes, and steers the search whenever the composition polls its budget.
 */
final class MethodRace implements Budget {
    private static final long WAIT_MILLIS = 20;

    /** Sparing a core moves shards, so on the same group it changes at most once in this time. */
    private static final long SPARING_INTERVAL_MILLIS = 1_000;

    /** Once the search is out of room, composition may go on until it has had this many times the search's time. */
    private static final int LAST_CHANCE_FACTOR = 4;

    private static final long LEAST_LAST_CHANCE_MILLIS = 2_000;
    private static final long MOST_LAST_CHANCE_MILLIS = TimeUnit.MINUTES.toMillis(1);

    /** Composition has stalled once it has found no more states for this long, and for some times as long as it took. */
    private static final long LEAST_STALL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int STALL_FACTOR = 3;

    /** The failures of a search that need not be those of a composition. */
    private static final Set<Reason> LACKS_OF_ROOM = Set.of(Reason.OUT_OF_MEMORY, Reason.DISK_FULL, Reason.OVER_BUDGET);

    private final PlannedRun run;
    private final MethodPolicy policy;
    private final LongSupplier lapNanos;
    private final long maxStates;
    private final SearchCost searchCost = new SearchCost();
    private final List<ComponentUse> components = new ArrayList<>();
    private long composedNanos;
    private long knownStates;
    private long grownAtNanos;
    private long nextSparingMillis;
    private int sparingCores;
    private boolean outrun;

    /** {@code lapNanos} gives the time that this thread has worked since it was last asked. */
    MethodRace(PlannedRun run, MethodPolicy policy, LongSupplier lapNanos, long maxStates) {
        this.run = run;
        this.policy = policy;
        this.lapNanos = lapNanos;
        this.maxStates = maxStates;
    }

    Answer decide(Function<Budget, Answer> compose) {
        try {
            return compose.apply(this);
        } catch (NoVerdictException lost) {
            return outrun ? searched() : searchedAfter(lost);
        } catch (RuntimeException | VirtualMachineError fault) {
            LoggerFactory.getLogger(MethodRace.class).warn("Composition failed, so the task is explored", fault);
            return searched();
        }
    }

    /** Returns what the race that gave this answer teaches. */
    Forecast forecast(Answer answer) {
        return answer.source() == Source.COMPOSED
                ? new Forecast(true, TimeUnit.NANOSECONDS.toMillis(composedNanos + lapNanos.getAsLong()), 1)
                : searchCost.forecast();
    }

    @Override
    public void poll(long statesKnown) {
        composedNanos += lapNanos.getAsLong();
        long known = Math.min(statesKnown, maxStates);
        grownAtNanos = known > knownStates ? composedNanos : grownAtNanos;
        knownStates = known;
        while (true) {
            run.throwIfCancelled();
            boolean tracing = searchIsTracing();
            Standing standing = standing(tracing);
            if (run.exploring() && run.explore().outcome().isDone()) {
                requireLastChance(run.explore().outcome(), standing);
                return;
            }
            int cores = run.cores();
            steerSearch(standing, cores, tracing);
            if (!tracing && policy.mayCompose(standing, cores)) {
                return;
            }
            awaitSearchBriefly();
        }
    }

    @Override
    public void used(ComponentUse use) {
        components.add(use);
    }

    /** A composition that has long found no more states promises nothing, and neither does one that a search has passed. */
    private Standing standing(boolean tracing) {
        Progress search = run.searchProgress();
        searchCost.observe(search, run.cores());
        boolean stalled = composedNanos - grownAtNanos > Math.max(LEAST_STALL_NANOS, STALL_FACTOR * grownAtNanos);
        return new Standing(
                TimeUnit.NANOSECONDS.toMillis(composedNanos),
                stalled || tracing ? 0 : knownStates,
                search.cpuMillis(),
                search.states());
    }

    /** The search then has all its counts, and needs the core that composes for its paths. */
    private boolean searchIsTracing() {
        return run.exploring()
                && !run.explore().outcome().isDone()
                && run.searchProgress().phase() == Progress.Phase.TRACING;
    }

    private void steerSearch(Standing standing, int cores, boolean tracing) {
        run.showComposition(standing.composedMillis(), policy.compositionLeadsGroups(standing));
        boolean maySearch = tracing || policy.maySearch(standing, cores);
        if (maySearch || run.exploring()) {
            long millis = standing.composedMillis() + standing.searchedMillis() / Math.max(1, cores);
            if (millis >= nextSparingMillis || cores != sparingCores) {
                sparingCores = cores;
                nextSparingMillis = millis + SPARING_INTERVAL_MILLIS;
                run.spareCore(policy.sparesCore(standing, cores));
            }
            run.explore();
            run.pauseSearch(!maySearch);
        }
    }

    /** Ends the composition, unless the search has ended for lack of room and the composition still has time. */
    private void requireLastChance(CompletableFuture<Outcome> search, Standing standing) {
        if (search.state() == Future.State.FAILED
                && search.exceptionNow() instanceof NoVerdictException failure
                && LACKS_OF_ROOM.contains(failure.reason())) {
            run.showComposition(standing.composedMillis(), true);
            if (policy.compositionLeadsRetry(standing)) {
                return;
            }
            run.outOfRoom().complete(failure);
            long lastChanceMillis = Math.clamp(
                    LAST_CHANCE_FACTOR * standing.searchedMillis(), LEAST_LAST_CHANCE_MILLIS, MOST_LAST_CHANCE_MILLIS);
            if (policy.compositionLeads(standing) || standing.composedMillis() < lastChanceMillis) {
                return;
            }
        }
        outrun = true;
        throw new NoVerdictException(Reason.OVER_BUDGET, "exploration ended first");
    }

    /** A search that only hits a limit cannot say why, but the cause that ended the composition often does. */
    private Answer searchedAfter(NoVerdictException lost) {
        try {
            return searched();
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
    private Answer searched() {
        run.showComposition(TimeUnit.NANOSECONDS.toMillis(composedNanos), false);
        run.spareCore(false);
        run.pauseSearch(false);
        do {
            awaitSearchBriefly();
            searchCost.observe(run.searchProgress(), run.cores());
        } while (!run.explore().outcome().isDone());
        Outcome outcome = run.awaitExploration().outcome();
        long built = components.stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, components.size() - built, 0, 0, 0));
        return new Answer(outcome.withWork(work), Source.EXPLORED, List.copyOf(components));
    }

    private void awaitSearchBriefly() {
        try {
            run.explore().outcome().get(WAIT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException runningOrFailed) {
            // The caller looks at the search next.
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Failures.cancelled();
        }
    }
}
