package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.canonical.CanonicalTask;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.TaskSpaces;
import org.reachline.check.plan.Planner;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.language.ModelReader;
import org.reachline.store.Store;
import org.reachline.task.CheckOptions;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Progress;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** A time limit passes while tasks that have their counts seek paths. No task here ever ends. */
final class InterimAnswersTest {
    private static final String LINE = """
            module Order(n) { place todo = n, made  transition make : todo[1, inf] -> made }
            configuration A { instance o : Order(3)  invariant some : o.todo }
            configuration B { instance o : Order(5) }
            initial A
            switch next : A -> B when not o.todo
            """;

    @Test
    void theCountsAndFindingsStandWithoutTheirPaths() {
        Result.Complete result = (Result.Complete) checkUntilLimit(LINE, InterimAnswersTest::untraced);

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
                TaskRun run =
                        planner.start(bytes, options, LocalExplorer.group(1), _ -> explorer.start(bytes, options, 1));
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

    private static Optional<Outcome> untraced(Task task) {
        Outcome whole = PlainExplorer.explore(task);
        return Optional.of(whole.withWitnesses(Witness.notYetTraced(
                whole.witnesses().stream().map(Witness::goal).toList())));
    }

    private static Result checkUntilLimit(String model, Function<Task, Optional<Outcome>> soFar) {
        TaskRunner runner = (task, _) -> new EndlessRun(
                new CompletableFuture<>(),
                soFar.apply(CanonicalTask.decode(task))
                        .map(outcome -> new Answer(outcome, Source.EXPLORED, List.of())));
        CheckOptions limited =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 1, false);
        return JobDriver.start(
                        JobLabel.of("model", "job", Duration.ZERO),
                        ModelReader.parse(Models.sources(model)),
                        limited,
                        runner,
                        Runnable::run)
                .result()
                .join();
    }

    private record EndlessRun(CompletableFuture<Answer> answer, Optional<Answer> interim) implements TaskRun {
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
