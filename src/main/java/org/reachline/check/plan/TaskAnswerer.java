package org.reachline.check.plan;

import com.google.common.collect.ContiguousSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.compose.Composer;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.model.Claim;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.semantics.warning.TimeLockProof;
import org.reachline.states.markings.MarkingDiagram;

/** Answers a task from a stored result, else from a kept graph, else by the method of its run, and stores the answer. Thread-safe. */
final class TaskAnswerer {
    static final String KEPT_GRAPH = "a kept graph";

    private final StoredResults results;
    private final Composer composer;
    private final GraphReuse graphs;
    private final WholeGraphs wholeGraphs;
    private final long leastKeptMillis;
    private final Executor planners;

    TaskAnswerer(
            StoredResults results,
            Composer composer,
            GraphReuse graphs,
            WholeGraphs wholeGraphs,
            long leastKeptMillis,
            Executor planners) {
        this.results = results;
        this.composer = composer;
        this.graphs = graphs;
        this.wholeGraphs = wholeGraphs;
        this.leastKeptMillis = leastKeptMillis;
        this.planners = planners;
    }

    Remainder remainder(byte[] task, CheckOptions options) {
        return Planner.mayShareResults(options)
                ? OptionalWork.attempt("a stored result", () -> Optional.of(results.remainder(task)))
                        .filter(left -> !options.keepGraph()
                                || left.stored().isEmpty()
                                || isKeptWhole(CanonicalTask.decode(task)))
                        .orElseGet(() -> Remainder.allOf(task))
                : Remainder.allOf(task);
    }

    /**
     * An identical task may have ended while this one waited. That is rare and the store may be far away, so the work
     * does not wait for the look-up.
     */
    Answer answerUnlessStored(byte[] task, Task decoded, CheckOptions options, PlannedRun run) {
        run.publishGraphTo(graph -> OptionalWork.run(KEPT_GRAPH, () -> wholeGraphs.keep(decoded, graph)));
        if (!options.reuse()) {
            return judged(decoded, run.explore());
        }
        // A query is seldom the last.
        boolean keepGraph = options.keepGraph() || decoded.claims().stream().anyMatch(Claim.Count.class::isInstance);
        if (keepGraph) {
            run.wantGraph();
        }
        CompletableFuture<Optional<Answer>> stored =
                CompletableFuture.supplyAsync(() -> remainder(task, options).stored(), planners);
        var _ = stored.thenAccept(found -> found.ifPresent(_ -> run.cancel()));
        try {
            Answer answer = answer(task, decoded, options, run, keepGraph);
            if (answer.outcome().complete()) {
                // A time limit may fall while the store is at work.
                run.showInterim(answer);
            }
            return stored.join().orElseGet(() -> {
                var _ = OptionalWork.run("storing an answer", () -> keep(task, decoded, answer, keepGraph, run));
                return answer;
            });
        } catch (RuntimeException failure) {
            Defects.note("a task", failure);
            run.stopExploring();
            // A search that fails after its count does so to be tried again with more room, and so does any run with
            // claims left.
            run.lackedRoomForPaths = true;
            return stored.join()
                    .or(() -> run.answerDespite(failure)
                            .filter(known -> known.source() != Source.EXPLORED
                                    && !deservesMoreRoom(run, known, failure)
                                    && known.outcome().undecidedClaims() == 0))
                    .orElseThrow(() -> failure);
        }
    }

    private Answer answer(byte[] bytes, Task task, CheckOptions options, PlannedRun run, boolean keepGraph) {
        Supplier<TaskComposition> composition = () -> new TaskComposition(
                results,
                composer,
                planners,
                bytes,
                run,
                new SharedCount(
                        results,
                        planners,
                        bytes,
                        run,
                        Planner.mayShareResults(options),
                        keepGraph ? 0 : leastKeptMillis));
        CompletableFuture<Map<String, Long>> lookUp = CompletableFuture.supplyAsync(
                () -> OptionalWork.attempt(
                                "the names of changed modules",
                                () -> Optional.of(results.unseenModules(ModuleHashes.of(task))))
                        .orElse(Map.of()),
                planners);
        Answer answer = switch (options.method()) {
            case COMPOSE -> composition.get().answer();
            case EXPLORE, WORDS, ZONES, DIAGRAMS -> run.explore();
            case AUTO -> options.spread() > 0 ? run.explore() : answerUnlessKept(task, options, run, composition);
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

    boolean isKeptWhole(Task task) {
        return OptionalWork.attempt(KEPT_GRAPH, () -> Optional.of(wholeGraphs.holds(task) || graphs.isComposed(task)))
                .orElse(false);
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
        }
    }

    private Answer answerUnlessKept(
            Task task, CheckOptions options, PlannedRun run, Supplier<TaskComposition> composition) {
        // A composition reads the store meanwhile.
        Supplier<Answer> method = run.role.composes() ? composition.get()::answer : () -> search(task, run);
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
            if (Failures.cause(gaveUp) instanceof InterruptedAttemptException || deservesMoreRoom(run, known, gaveUp)) {
                throw gaveUp;
            }
            Defects.note("the search for paths", gaveUp);
            run.lackedRoomForPaths = true;
            return known;
        }
    }

    /** Whether a search for the paths that an answer lacks should fail, so that its scheduler gives it more nodes, or the disk. */
    private static boolean deservesMoreRoom(PlannedRun run, Answer known, Throwable failure) {
        return !run.role.composes()
                && known.states() <= PlannedRun.MOST_STATES_EXPLORED_FOR_PATHS
                && (Failures.isOutOfMemory(failure)
                        || Failures.hasReason(failure, NoVerdictException.Reason.DISK_FULL));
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
}
