package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.FakeExploration;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RunRole;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.TaskSpaces;
import org.reachline.check.plan.Planner;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** A time limit passes, or a task meets another limit, while tasks that have their counts seek paths. */
final class InterimAnswersTest {
    private static final CheckOptions LIMITED =
            new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 1, false);

    private static final String LINE = """
            module Order(n) { place todo = n, made  transition make : todo[1, inf] -> made }
            configuration A { instance o : Order(3)  invariant some : o.todo }
            configuration B { instance o : Order(5) }
            initial A
            switch next : A -> B when not o.todo
            """;

    /** The trace of its property is sought for far longer than its verdicts take, since it has over 250,000 steps. */
    private static final String GRID = """
            module Counter { place left = 160, done  transition count : left -> done }
            module Odometer { place laps = 500, left = 500, done
              transition count : left -> done  transition lap : laps + 500 * done -> 500 * left }
            configuration Grid { instance first : Counter  %s  instance o : Odometer  invariant one : not first.done }
            property far : not E[ first.left U (%s not o.laps and first.left) ]
            """.formatted(
                    ExtremeModels.repeat(15, "instance c# : Counter"), ExtremeModels.repeat(15, "not c#.left and"));

    @Test
    void aBriefSearchGivesNearFindingsTheirPathsAtTheLimit() {
        Result.Complete result = (Result.Complete) checkUntilLimit(LINE, InterimAnswersTest::untraced);

        assertThat(result.states()).isEqualTo(10);
        assertThat(result.counterexamples())
                .extracting(found -> found.trace().size())
                .containsExactly(3, 9);
    }

    @Test
    void aJobWhoseCountsAreKnownAtItsTimeLimitIsCompleteWithoutItsFarTrace() {
        String farEnd = LINE.replace("Order(5)", "Order(" + Witness.MAX_MOVES + ")");

        Result.Complete result = (Result.Complete) checkUntilLimit(farEnd, InterimAnswersTest::untraced);

        assertThat(result.states()).isEqualTo(4 + Witness.MAX_MOVES + 1);
        assertThat(result.undecided()).isEmpty();
        assertThat(result.counterexamples())
                .extracting(Counterexample::kind, found -> found.trace().size(), found -> found.traceLeftOut() != null)
                .containsExactly(
                        tuple(Counterexample.Kind.INVARIANT, 3, false), tuple(Counterexample.Kind.DEADLOCK, 0, true));
    }

    @Test
    void failFastStopsAtAFindingThatHasItsPath() {
        CheckOptions failFast =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, true, 5_000, 1, false);

        Result result = check(LINE, failFast, InterimAnswersTest::untraced, new CompletableFuture<>());

        assertThat(((Result.Stopped) result).counterexample().trace()).hasSize(3);
    }

    @Test
    void aDefectLeavesNoVerdict() {
        Result result = check(
                LINE,
                CheckOptions.DEFAULT,
                InterimAnswersTest::untraced,
                CompletableFuture.failedFuture(new IllegalStateException("a defect")));

        assertThat(result).isInstanceOf(Result.Unanswered.class);
    }

    @Test
    @Timeout(120)
    void aCompositionThatIsEndedInItsTracingAnswersWithItsNearPathsAndIsNotStored(@TempDir Path folder) {
        CheckOptions few = new CheckOptions(true, CheckOptions.Method.AUTO, 0, 10, false, 5_000);
        for (int check = 0; check < 2; check++) {
            try (LocalChecker checker = new LocalChecker(folder, 2, 1 << 28)) {
                Result.Complete result =
                        (Result.Complete) checker.check("grid", () -> ModelReader.parse(Models.sources(GRID)), few)
                                .result()
                                .join();

                assertThat(result.states())
                        .isEqualTo(BigInteger.valueOf(161).pow(16).multiply(BigInteger.valueOf(501 * 501)));
                assertThat(result.properties())
                        .filteredOn(property -> property.name().equals("far"))
                        .extracting(PropertyResult::holds)
                        .containsExactly(false);
                assertThat(result.configurations().getFirst().counterexamples())
                        .extracting(found -> found.trace().size())
                        .contains(1);
                assertThat(result.work().configurationsReused()).isZero();
            }
        }
        ParsedModel parsed = ModelReader.parse(Models.sources(GRID));
        byte[] task = CanonicalTask.of(Task.of(parsed.model())
                        .withClaims(List.of(parsed.properties().getFirst().claim())))
                .bytes();
        try (Planner planner =
                new Planner(new FolderStore(folder.resolve("store"), 1 << 30), new MemoryPool(1 << 28))) {
            assertThat(planner.stored(task, few)).isEmpty();
            assertThat(planner.hasKeptGraph(task)).isFalse();

            // The same look finds the graph of a composition that has ended by itself.
            byte[] whole =
                    CanonicalTask.of(Task.of(Models.parse(Models.PUSHER))).bytes();
            CheckOptions keeping =
                    new CheckOptions(true, CheckOptions.Method.COMPOSE, 0, Long.MAX_VALUE, false, 5_000, 0, true);
            var _ = planner.start(
                            whole,
                            keeping,
                            RunRole.forcedBy(keeping),
                            LocalExplorer.group(1),
                            _ -> new FakeExploration(1))
                    .answer()
                    .join();
            assertThat(planner.hasKeptGraph(whole)).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OUT_OF_MEMORY", "OVER_BUDGET", "DISK_FULL"})
    void theCountsAndFindingsStandWithoutTheirPaths(NoVerdictException.Reason limit) {
        Result.Complete result = (Result.Complete) check(
                LINE,
                CheckOptions.DEFAULT,
                InterimAnswersTest::untraced,
                CompletableFuture.failedFuture(new NoVerdictException(limit, "a limit")));

        assertThat(result.states()).isEqualTo(10);
        assertThat(result.counterexamples())
                .extracting(Counterexample::kind)
                .containsExactly(Counterexample.Kind.INVARIANT, Counterexample.Kind.DEADLOCK);
        assertThat(result.counterexamples())
                .extracting(Counterexample::traceLeftOut)
                .doesNotContainNull();
    }

    @Test
    void aConfigurationThatIsNotCountedLeavesNoVerdictButTheOthersFindings() {
        Result.Unanswered result = (Result.Unanswered)
                checkUntilLimit(LINE, task -> task.model().switches().isEmpty() ? Optional.empty() : untraced(task));

        assertThat(result.error()).contains("time limit");
        assertThat(result.counterexamples())
                .extracting(Counterexample::invariant)
                .contains("some");
    }

    @ParameterizedTest
    @EnumSource(names = {"EXPLORE", "COMPOSE"})
    void eachMethodShowsAllVerdictsBeforeItEnds(CheckOptions.Method method, @TempDir Path folder) {
        String model = """
                module Counter { place left = 160, done  transition count : left -> done }
                configuration Grid { instance a : Counter  instance b : Counter  invariant some : a.left or b.left }
                property far : not E[ a.left U (not b.left and not a.left) ]
                property ends : EF a.done
                property stays : AG b.left
                """;
        MemoryPool memory = new MemoryPool(1 << 28);
        CheckOptions options = new CheckOptions(true, method, 0, Long.MAX_VALUE, false, 5_000);
        try (Planner planner = new Planner(Store.NONE, memory);
                LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            Result.Complete result = (Result.Complete) checkUntilLimit(model, task -> {
                byte[] bytes = CanonicalTask.of(task).bytes();
                TaskRun run = planner.start(
                        bytes,
                        options,
                        RunRole.forcedBy(options),
                        LocalExplorer.group(1),
                        _ -> explorer.start(bytes, options, 1));
                run.answer().join();
                return run.interim().map(answer -> CanonicalTask.of(task).restore(answer.outcome()));
            });

            assertThat(result.states()).isEqualTo(161 * 161);
            assertThat(result.deadlock()).isTrue();
            assertThat(result.properties())
                    .filteredOn(property -> !property.holds())
                    .extracting(PropertyResult::name)
                    .containsExactly("far", "stays");
        }
    }

    /** The last search and the last replays come after the tracing, so that cannot have all the time that a job may run over. */
    @Test
    void theTracingAtTheLimitLeavesAPartOfItsTwoSecondsToTheReplays() {
        List<Duration> allowances = new CopyOnWriteArrayList<>();
        TaskRunner runner = new TaskRunner() {
            @Override
            public TaskRun start(byte[] task, CheckOptions options) {
                return new CountedRun(
                        new CompletableFuture<>(),
                        Optional.empty(),
                        List.of(new Sighting(new Goal(Goal.Kind.DEADLOCK, 0, 0), new int[0])));
            }

            @Override
            public CompletableFuture<List<Witness>> trace(byte[] task, List<Sighting> sightings, Duration allowance) {
                allowances.add(allowance);
                return TaskRunner.super.trace(task, sightings, allowance);
            }
        };

        check("module M { place a = 1  transition t : a -> } configuration A { instance m : M }", LIMITED, runner);

        assertThat(allowances)
                .allMatch(allowance -> allowance.compareTo(Duration.ofSeconds(2)) < 0)
                .isNotEmpty();
    }

    private static Optional<Outcome> untraced(Task task) {
        Outcome whole = PlainExplorer.explore(task);
        return Optional.of(whole.withWitnesses(Witness.notYetTraced(
                whole.witnesses().stream().map(Witness::goal).toList())));
    }

    private static Result checkUntilLimit(String model, Function<Task, Optional<Outcome>> soFar) {
        return check(model, LIMITED, soFar, new CompletableFuture<>());
    }

    private static Result check(
            String model,
            CheckOptions options,
            Function<Task, Optional<Outcome>> soFar,
            CompletableFuture<Answer> end) {
        TaskRunner runner = (task, _) -> new CountedRun(
                end,
                soFar.apply(CanonicalTask.decode(task)).map(outcome -> new Answer(outcome, Source.EXPLORED, List.of())),
                List.of());
        return check(model, options, runner);
    }

    private static Result check(String model, CheckOptions options, TaskRunner runner) {
        return JobDriver.start(
                        JobLabel.of("model", "job", Duration.ZERO),
                        ModelReader.parse(Models.sources(model)),
                        options,
                        runner,
                        Runnable::run)
                .result()
                .join();
    }

    private record CountedRun(CompletableFuture<Answer> answer, Optional<Answer> interim, List<Sighting> sightings)
            implements TaskRun {
        @Override
        public Progress progress() {
            return Progress.NONE;
        }

        @Override
        public CompletableFuture<Void> missedStore() {
            return new CompletableFuture<>();
        }

        @Override
        public void cancel() {}
    }
}
