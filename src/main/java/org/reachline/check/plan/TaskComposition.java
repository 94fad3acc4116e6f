package org.reachline.check.plan;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.RunRole;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.Composer;
import org.reachline.compose.Composition;
import org.reachline.compose.SavedCount;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.TraceAllowance;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.OptionalWork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The composition of one run, with all that it takes from the store and gives to it. The planning thread uses it. */
final class TaskComposition {
    private static final Logger LOG = LoggerFactory.getLogger(TaskComposition.class);

    private final StoredResults results;
    private final Composer composer;
    private final byte[] bytes;
    private final SavedCounts saves;
    private final PlannedRun run;
    private final CompletableFuture<Optional<SavedCount>> saved;
    private SharedCount counts;

    /** Begins to read the store at once. */
    TaskComposition(
            StoredResults results,
            Composer composer,
            Executor readers,
            byte[] bytes,
            PlannedRun run,
            SharedCount counts) {
        this.results = results;
        this.composer = composer;
        this.bytes = bytes;
        this.run = run;
        this.counts = counts;
        saves = results.savedCounts(bytes);
        saved = CompletableFuture.supplyAsync(
                () -> OptionalWork.attempt("a saved composition", () -> saves.latest(run.role.afterFailure())),
                readers);
    }

    Answer answer() {
        Task task = CanonicalTask.decode(bytes);
        // A further composition counts in a way of its own, and must not replace the progress of the first.
        boolean first = run.role.lane() <= RunRole.COMPOSITION.lane();
        Optional<SavedCount> earlier = saved.join().filter(count -> !counts.isLoaded() && (first || count.complete()));
        earlier.ifPresent(count -> LOG.info(
                "A composition goes on from a saved count that is {}", count.complete() ? "complete" : "partial"));
        boolean resumes = first && (earlier.isPresent() || run.role.afterFailure());
        Budget budget = run.beginComposing(
                task,
                first
                        ? new CountCheckpoints(earlier, run.role.afterFailure(), saves::add, results::inBackground)
                        : CountCheckpoints.onlyReading(earlier),
                new TraceAllowance(TraceAllowance.LEAST_MILLIS, resumes ? saves::beginTracing : () -> 0));
        try {
            return composeOrBeginAfresh(task, budget, earlier.isPresent());
        } finally {
            if (!run.isSuspending()) {
                saves.endTracing();
            }
        }
    }

    /** Stored states take room while they are unpacked, and bring their order with them, so a task may fit only without them. */
    private Answer composeOrBeginAfresh(Task task, Budget budget, boolean hasSave) {
        try {
            return composeUnlessOvertaken(task, budget);
        } catch (RuntimeException | VirtualMachineError failure) {
            if ((counts.known().isEmpty() && !hasSave)
                    || failure instanceof InterruptedAttemptException
                    || (failure instanceof NoVerdictException && !Failures.isOutOfMemory(failure))) {
                throw failure;
            }
            Defects.note("a composition from stored states", failure);
            counts = counts.again(false);
            return compose(task, budget);
        }
    }

    private Answer composeUnlessOvertaken(Task task, Budget budget) {
        while (true) {
            try {
                return compose(task, budget);
            } catch (SharedCount.Overtaken _) {
                counts = counts.again(true);
            }
        }
    }

    private Answer compose(Task task, Budget budget) {
        Composition composition = composer.compose(task, budget, counts);
        Outcome outcome = run.shared.addedTo(composition.outcome());
        PathCheck.verify(task, outcome);
        run.composed(composition.graph());
        counts.keepVerdicts(outcome.verdicts());
        Set<Integer> reused = counts.reusedAmong(composition.graph().restored());
        Work work = outcome.work().plus(new Work(0, 0, 0, reused.size(), 0, 0));
        return new Answer(outcome.withWork(work), Source.COMPOSED, composition.components(), List.of(), reused);
    }
}
