package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.ContiguousSet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.CoveringTask;
import org.reachline.check.Failures;
import org.reachline.check.RunRole;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.compose.Budget;
import org.reachline.compose.Composer;
import org.reachline.compose.Composition;
import org.reachline.compose.KeptStates;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.warning.TimeLockProof;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.PartStore;

/**
 * Answers tasks in this process: from a stored result, else from a kept graph, else by the method
 * of the run. The same planner serves a local check and a node of a cluster. Thread-safe.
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

    private static final String KEPT_GRAPH = "a kept graph";

    private final MemoryPool memory;
    private final StoredResults results;
    private final Composer composer;
    private final GraphReuse graphs;
    private final StageReuse stages;
    private final WholeGraphs wholeGraphs;
    private final long leastKeptMillis;
    private final TaskHistory history;
    private final ExecutorService planners = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("plan-", 0).stackSize(STACK_BYTES).factory());

    public Planner(Store store, MemoryPool memory) {
        this(store, memory, LEAST_KEPT_MILLIS, LEAST_COMPOSED_MILLIS);
    }

    Planner(Store store, MemoryPool memory, long leastKeptMillis, long leastComposedMillis) {
        this.leastKeptMillis = leastKeptMillis;
        this.memory = memory;
        results = new StoredResults(store);
        composer = new Composer(store, memory);
        graphs = new GraphReuse(results, memory, leastComposedMillis);
        stages = new StageReuse(results);
        wholeGraphs = new WholeGraphs(new PartStore(store));
        history = new TaskHistory(store);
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
        return mayShareResults(options)
                ? OptionalWork.attempt("a stored result", () -> Optional.of(results.remainder(task)))
                        .filter(left -> !options.keepGraph() || left.stored().isEmpty() || hasKeptGraph(task))
                        .orElseGet(() -> Remainder.allOf(task))
                : Remainder.allOf(task);
    }

    /** Whether the store has all states of a task with the same dynamics: as parts, or as composition left them. May block. */
    public boolean hasKeptGraph(byte[] task) {
        return isKeptWhole(CanonicalTask.decode(task));
    }

    /** Does what {@link org.reachline.check.TaskRunner#keepGraph} says, on a thread of its own. */
    public CompletableFuture<Void> keepGraph(Model model, List<CoveringTask> cover) {
        return CompletableFuture.runAsync(
                () -> OptionalWork.run(KEPT_GRAPH, () -> wholeGraphs.join(model, cover)), planners);
    }

    /** Prepares for both methods to take turns, unless the options allow only one. May block. */
    public Optional<PlannedRace> race(byte[] task, CheckOptions options) {
        if (!mayShareResults(options)) {
            return Optional.empty();
        }
        TaskProfile profile = TaskProfile.of(CanonicalTask.decode(task));
        RaceTerms terms = new RaceTerms(
                profile.clockRange() > 0,
                profile.claims(),
                history.forecast(profile).orElse(null));
        return Optional.of(new PlannedRace(terms, took -> history.record(profile, took)));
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
        Supplier<Task> decoded = Suppliers.memoize(() -> CanonicalTask.decode(task));
        PlannedRun run = new PlannedRun(decoded, options, role, members, explorer);
        planners.execute(() -> {
            run.planOnThisThread();
            try {
                run.answer().complete(run.unlessCancelled(() -> answerUnlessStored(task, decoded.get(), options, run)));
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

    /**
     * An identical task may have ended while this one waited. That is rare and the store may be far away, so the work
     * does not wait for the look-up.
     */
    private Answer answerUnlessStored(byte[] task, Task decoded, CheckOptions options, PlannedRun run) {
        if (!options.reuse()) {
            return withParts(decoded, judged(decoded, run.explore()), run);
        }
        // A query is seldom the last.
        boolean keepGraph = options.keepGraph() || decoded.claims().stream().anyMatch(Claim.Count.class::isInstance);
        if (keepGraph) {
            run.wantGraph();
        }
        CompletableFuture<Optional<Answer>> stored =
                CompletableFuture.supplyAsync(() -> stored(task, options), planners);
        var _ = stored.thenAccept(found -> found.ifPresent(_ -> run.cancel()));
        try {
            Answer answer = withParts(decoded, answer(decoded, options, run), run);
            return stored.join().orElseGet(() -> {
                var _ = OptionalWork.run("storing an answer", () -> keep(task, decoded, answer, keepGraph, run));
                return answer;
            });
        } catch (RuntimeException failure) {
            run.stopExploring();
            // A search that fails after its count does so to be tried again with more room, and so does any run with
            // claims left.
            run.lackedRoomForPaths = true;
            return stored.join()
                    .or(() -> run.answerDespite(failure)
                            .filter(known -> known.source() != Source.EXPLORED
                                    && known.outcome().undecidedClaims() == 0))
                    .orElseThrow(() -> failure);
        }
    }

    private Answer answer(Task task, CheckOptions options, PlannedRun run) {
        CompletableFuture<Map<String, Long>> lookUp = CompletableFuture.supplyAsync(
                () -> OptionalWork.attempt(
                                "the names of changed modules",
                                () -> Optional.of(results.unseenModules(ModuleHashes.of(task))))
                        .orElse(Map.of()),
                planners);
        Answer answer = switch (options.method()) {
            case COMPOSE -> composeFrom(Map.of(), task, run);
            case EXPLORE, WORDS -> run.explore();
            case AUTO -> options.spread() > 0 ? run.explore() : answerUnlessKept(task, options, run);
        };
        Map<String, Long> newModules = lookUp.join();
        judged(task, answer);
        if (answer.outcome().complete()) {
            results.putModules(newModules.values());
        }
        return new Answer(
                answer.outcome(),
                answer.source(),
                answer.components(),
                List.copyOf(newModules.keySet()),
                answer.restored());
    }

    private boolean isKeptWhole(Task task) {
        return OptionalWork.attempt(
                        KEPT_GRAPH, () -> Optional.of(wholeGraphs.of(task).isPresent() || graphs.isComposed(task)))
                .orElse(false);
    }

    /** Publishes the parts that the owners of an exploration have stored. */
    private Answer withParts(Task task, Answer answer, PlannedRun run) {
        run.keptGraph().ifPresent(graph -> OptionalWork.run(KEPT_GRAPH, () -> wholeGraphs.keep(task, graph)));
        return answer;
    }

    /** A method that has not judged the claims has not answered the task. */
    private static Answer judged(Task task, Answer answer) {
        Outcome outcome = answer.outcome();
        if (outcome.complete() && outcome.verdicts().size() != task.claims().size()) {
            throw new FailureWithWitnesses(
                    NoVerdictException.Reason.OVER_BUDGET,
                    "the method that counted the states cannot judge this model's properties; choose another with --method",
                    outcome.witnesses());
        }
        return answer;
    }

    private void keep(byte[] task, Task decoded, Answer answer, boolean keepGraph, PlannedRun run) {
        Outcome outcome = answer.outcome();
        if (!outcome.knowsTimeLocks()
                && !TimeLockProof.suspects(decoded, outcome.shares()).isEmpty()) {
            // Memory was short, and a later check may have more.
            return;
        }
        if (answer.source() == Source.EXPLORED && outcome.complete()) {
            // A stored path that does not replay would fail every later job. The other sources have been replayed.
            PathCheck.verify(decoded, outcome);
        }
        boolean computed = answer.source() != Source.STORED;
        long cpuMillis =
                outcome.work().savedMillis() + (computed ? run.progress().cpuMillis() : 0);
        if (outcome.definitive()) {
            results.putOutcome(task, outcome.withWork(Work.saving(cpuMillis)));
        }
        if (outcome.complete() && computed && (keepGraph || cpuMillis >= leastKeptMillis)) {
            Executor thread = keepGraph ? Runnable::run : results::inBackground;
            Executor writer = work -> thread.execute(() -> OptionalWork.run("keeping a graph", work));
            Supplier<List<MarkingDiagram>> markings = run.markings();
            writer.execute(() -> graphs.keep(task, answer, cpuMillis, markings.get()));
            run.composedGraph().ifPresent(graph -> writer.execute(() -> stages.keep(decoded, graph)));
        }
    }

    private Answer answerUnlessKept(Task task, CheckOptions options, PlannedRun run) {
        Supplier<Map<Integer, KeptStates.Known>> knownStates =
                run.role.composes() ? stages.lookUp(task, planners) : Map::of;
        Supplier<Answer> method =
                () -> run.role.composes() ? composeFrom(knownStates.get(), task, run) : search(task, run);
        if (options.keepGraph() && !isKeptWhole(task)) {
            return method.get();
        }
        Answer known = OptionalWork.attempt(KEPT_GRAPH, () -> verified(task, graphs.answer(task, run)))
                .orElse(null);
        if (known == null) {
            run.forgetInterim();
            return method.get();
        }
        if (known.outcome().definitive()) {
            return known;
        }
        run.showInterim(known);
        try {
            return method.get();
        } catch (RuntimeException | VirtualMachineError gaveUp) {
            // The counts and the verdicts stand without the paths.
            run.throwIfCancelled();
            run.stopExploring();
            if (Failures.cause(gaveUp) instanceof InterruptedAttemptException) {
                throw gaveUp;
            }
            run.lackedRoomForPaths = true;
            return known;
        }
    }

    private static Answer search(Task task, PlannedRun run) {
        Answer answer = run.explore();
        if (answer.outcome().work().configurationsReused() == 0) {
            return answer;
        }
        // Its owners have loaded a kept graph.
        Set<Integer> all =
                ContiguousSet.closedOpen(0, task.model().configurations().size());
        return new Answer(answer.outcome(), Source.EXPLORED, List.of(), List.of(), Set.copyOf(all));
    }

    private static Optional<Answer> verified(Task task, Optional<Answer> reading) {
        reading.ifPresent(read -> PathCheck.verify(task, read.outcome()));
        return reading;
    }

    /** Stored states take room while they are unpacked, and bring their order with them, so a task may fit only without them. */
    private Answer composeFrom(Map<Integer, KeptStates.Known> known, Task task, PlannedRun run) {
        Budget budget = run.beginComposing();
        try {
            return compose(task, known, run, budget);
        } catch (RuntimeException | VirtualMachineError failure) {
            if (known.isEmpty() || (failure instanceof NoVerdictException && !Failures.isOutOfMemory(failure))) {
                throw failure;
            }
            return compose(task, Map.of(), run, budget);
        }
    }

    private Answer compose(Task task, Map<Integer, KeptStates.Known> known, PlannedRun run, Budget budget) {
        Composition composition = composer.compose(task, budget, known);
        Outcome outcome = run.shared.addedTo(composition.outcome());
        PathCheck.verify(task, outcome);
        run.composed(composition.graph());
        Set<Integer> restored = composition.graph().restored();
        Work work = outcome.work().plus(new Work(0, 0, 0, restored.size(), 0, 0));
        return new Answer(outcome.withWork(work), Source.COMPOSED, composition.components(), List.of(), restored);
    }
}
