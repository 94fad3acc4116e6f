package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.CoveringTask;
import org.reachline.check.Failures;
import org.reachline.check.Result;
import org.reachline.check.RunRole;
import org.reachline.check.TaskRun;
import org.reachline.check.deciding.Deciders;
import org.reachline.check.deciding.QuickCounts;
import org.reachline.compose.Composer;
import org.reachline.decide.Decider;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.part.PartStore;

/**
 * Looks tasks up in the store, and runs them in this process with a {@link TaskAnswerer}.
 * The same planner serves a local check and a node of a cluster. Thread-safe.
 *
 * <p>Each run has a thread of its own, so the caller limits how many are under way.
 */
public final class Planner implements AutoCloseable {
    /** Composition recurses once or more for each component. */
    private static final long STACK_BYTES = 256L << 20;

    /** A quicker task is done again in little more time than storing and reading its graph take. */
    private static final long LEAST_KEPT_MILLIS = 300;

    /** A quicker composition finds new paths, from its stored states, before the search for them is even compiled. */
    private static final long LEAST_COMPOSED_MILLIS = 10_000;

    private static final String REWIRED = "the names of rewired modules";

    /** A result waits no longer for a silent store. */
    private static final long REWIRED_WAIT_SECONDS = 2;

    /** With clocks that count less far, a small net is composed well within the first turn, and its modules can then be reused. */
    private static final long LONG_CLOCK_RANGE = 1_000;

    private final MemoryPool memory;
    private final StoredResults results;
    private final WholeGraphs wholeGraphs;
    private final TaskAnswerer answerer;
    private final TaskHistory history;

    private final Deciders deciders;
    private final Executor planners = ThreadPools.growing("plan-", STACK_BYTES);

    public Planner(Store store, MemoryPool memory) {
        this(store, memory, Deciders.STANDARD);
    }

    public Planner(Store store, MemoryPool memory, List<Decider> deciders) {
        this(store, memory, deciders, LEAST_KEPT_MILLIS, LEAST_COMPOSED_MILLIS);
    }

    Planner(Store store, MemoryPool memory, long leastKeptMillis, long leastComposedMillis) {
        this(store, memory, Deciders.STANDARD, leastKeptMillis, leastComposedMillis);
    }

    private Planner(
            Store store, MemoryPool memory, List<Decider> inOrder, long leastKeptMillis, long leastComposedMillis) {
        this.memory = memory;
        deciders = new Deciders(inOrder, store, memory);
        results = new StoredResults(store);
        wholeGraphs = new WholeGraphs(new PartStore(store));
        answerer = new TaskAnswerer(
                results,
                new Composer(store, memory),
                new GraphReuse(results, memory, leastComposedMillis),
                wholeGraphs,
                leastKeptMillis,
                planners);
        history = new TaskHistory(store);
    }

    public Deciders deciders() {
        return deciders;
    }

    /** Whether these options let a task take the result of an identical one. A forced method is always run. */
    public static boolean mayShareResults(CheckOptions options) {
        return options.reuse() && options.method() == Method.AUTO && options.spread() == 0;
    }

    /** Returns the stored answer, if there is one and the options allow it. May block. */
    public Optional<Answer> stored(byte[] task, CheckOptions options) {
        return remainder(task, options).stored();
    }

    /** Returns what the store leaves to be done of a task, as far as the options allow its use. May block. */
    Remainder remainder(byte[] task, CheckOptions options) {
        return answerer.remainder(task, options);
    }

    /** Whether the store has all states of a task with the same dynamics: as parts, or as composition left them. May block. */
    public boolean hasKeptGraph(byte[] task) {
        return answerer.isKeptWhole(CanonicalTask.decode(task));
    }

    /** Does what {@link org.reachline.check.TaskRunner#keepGraph} says, on a thread of its own. */
    public CompletableFuture<Boolean> keepGraph(Model model, List<CoveringTask> cover) {
        return CompletableFuture.supplyAsync(
                () -> OptionalWork.attempt(TaskAnswerer.KEPT_GRAPH, () -> Optional.of(wholeGraphs.join(model, cover)))
                                .orElse(false)
                        && cover.stream()
                                .allMatch(task -> hasKeptGraph(task.canonical().bytes())),
                planners);
    }

    /** Does what {@link org.reachline.check.TaskRunner#withoutRewiredModules} says, on a thread of its own. */
    public CompletableFuture<Result> withoutRewiredModules(ParsedModel model, Result result) {
        return OptionalWork.attempt(
                        REWIRED,
                        () -> result instanceof Result.Complete complete
                                ? Optional.of(new RewiredModules(model, complete))
                                        .filter(RewiredModules::mayExist)
                                        .map(rewired -> CompletableFuture.supplyAsync(
                                                () -> OptionalWork.attempt(
                                                                REWIRED, () -> Optional.of(rewired.leaveOut(results)))
                                                        .orElse(result),
                                                planners))
                                : Optional.empty())
                .orElseGet(() -> CompletableFuture.completedFuture(result))
                .exceptionally(_ -> result)
                .completeOnTimeout(result, REWIRED_WAIT_SECONDS, TimeUnit.SECONDS);
    }

    /** Prepares for both methods to take turns, unless the options allow only one. May block. */
    public Optional<PlannedRace> race(byte[] task, CheckOptions options) {
        if (!mayShareResults(options)) {
            return Optional.empty();
        }
        Task decoded = CanonicalTask.decode(task);
        TaskProfile profile = TaskProfile.of(decoded);
        RaceTerms terms = new RaceTerms(
                profile.clockRange() > 0,
                profile.claims(),
                history.forecast(profile)
                        .or(() -> guessFor(decoded.model(), profile))
                        .orElse(null),
                profile.line(task.length));
        return Optional.of(new PlannedRace(terms, took -> history.record(profile, took)));
    }

    /** A small net with long timers and an {@code anytime} window that closes is mostly searched in moments, where a composition uses up its first turn. */
    private static Optional<Forecast> guessFor(Model model, TaskProfile profile) {
        return model.configurations().stream().anyMatch(Configuration::canMissSteps)
                        && QuickCounts.isSmall(model)
                        && profile.clockRange() >= LONG_CLOCK_RANGE
                ? Optional.of(new Forecast(false, Estimate.UNKNOWN.cpuMillis(), 1))
                : Optional.empty();
    }

    /**
     * Starts on a task that was not {@link #stored}. The run fails with whatever its method fails with, unless
     * a composition or a kept graph has given the counts and verdicts.
     *
     * @param members the group until the run is resized, this node first
     * @param explorer starts the exploration on the group of that moment; it is called at most once
     */
    public TaskRun start(
            byte[] task,
            CheckOptions options,
            RunRole role,
            List<Assignment.Member> members,
            Function<List<Assignment.Member>, Exploration> explorer) {
        if (Deciders.take(task)) {
            return deciders.start(task, options, members, planners);
        }
        Supplier<Task> decoded = Suppliers.memoize(() -> CanonicalTask.decode(task));
        PlannedRun run = new PlannedRun(decoded, options, role, members, explorer);
        planners.execute(() -> {
            run.planOnThisThread();
            try {
                run.answer()
                        .complete(run.unlessCancelled(() -> JobBudget.ofTask(task)
                                .call(() -> answerer.answerUnlessStored(task, decoded.get(), options, run))));
            } catch (RuntimeException | Error failure) {
                run.stopExploring();
                run.answer().completeExceptionally(Failures.cause(failure));
            }
        });
        return run;
    }

    /** Does what {@link org.reachline.check.TaskRunner#trace} says, on a thread of its own. */
    public CompletableFuture<List<Witness>> trace(byte[] task, List<Sighting> sightings, Duration allowance) {
        LateTracing tracing = new LateTracing(memory, allowance);
        return CompletableFuture.supplyAsync(() -> tracing.trace(CanonicalTask.decode(task), sightings), planners);
    }

    /** Waits until the results so far are stored. */
    @Override
    public void close() {
        results.close();
        history.close();
    }
}
