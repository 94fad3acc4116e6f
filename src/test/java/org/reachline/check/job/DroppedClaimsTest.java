package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** Properties that lack the memory for their verdicts or their traces. */
final class DroppedClaimsTest {
    private static final String ORDER = """
            module M { place a = 3, b  transition move : a[1, inf] -> b }
            configuration A { instance m : M }
            """;
    private static final String MIXED = "property mixed : a.todo and (AG a.done < 40)";

    @TempDir
    Path data;

    private record Run(CompletableFuture<Answer> answer, Supplier<Optional<Answer>> soFar) implements TaskRun {
        @Override
        public Optional<Answer> interim() {
            return soFar.get();
        }

        @Override
        public Progress progress() {
            return Progress.NONE;
        }

        @Override
        public void cancel() {
            answer.cancel(false);
        }
    }

    @Test
    void aVerdictDoesNotWaitForAPathThatItDoesNotNeed() throws Exception {
        Result.Complete result = check(
                "property few : AG m.b < 4",
                task -> new Run(new CompletableFuture<>(), () -> Optional.of(withoutPaths(task))));

        assertThat(result.undecided()).isEmpty();
        assertThat(result.properties().getLast().holds()).isTrue();
    }

    @Test
    void theFurtherTaskAlsoTellsWhetherAPremiseHolds() throws Exception {
        Result.Complete result = check(
                "property idle : AG (m.b > 3 implies m.a)  property last : AG (m.b == 3 implies not m.a)",
                task -> ended(CompletableFuture.completedFuture(answerOf(task))));

        assertThat(result.undecided()).isEmpty();
        assertThat(result.warnings()).singleElement().asString().contains("property idle holds only because");
    }

    @Test
    void aFailingPropertyWaitsForItsOwnPath() throws Exception {
        AtomicInteger looks = new AtomicInteger();
        Result.Complete result = check(
                "property few : AG m.b < 3",
                task -> new Run(
                        new CompletableFuture<>(),
                        () -> Optional.of(looks.getAndIncrement() == 0 ? withoutPaths(task) : answerOf(task))));

        assertThat(result.properties().getLast().counterexample().trace()).hasSize(3);
    }

    @Test
    void anUndecidedPropertyNamesWhatEndedItsLastTask() throws Exception {
        Result.Complete result = check(
                "property few : AG m.b < 4  property moves : live m.move",
                _ -> failing(NoVerdictException.Reason.DISK_FULL, "the disk is full"));

        assertThat(result.undecidedNames()).containsExactly("few", "moves");
        assertThat(result.undecided().getFirst().message()).contains("the disk is full");
        assertThat(result.undecided().getLast().message()).contains("out of memory");
    }

    @Test
    void aPartThatRunsOutOfMemoryIsCountedWithoutItsLocalProperties() throws Exception {
        Result.Complete result = check(
                "configuration B extends A { property moves : live m.move }  configuration C extends B {}  initial B",
                _ -> failing(NoVerdictException.Reason.DISK_FULL, "no further task is needed"));

        assertThat(result.states()).isEqualTo(4);
        assertThat(result.undecidedNames()).containsExactly("moves in B");
        assertThat(result.undecided().getFirst().message()).contains("out of memory", "write 'allow moves in B'");
    }

    @Test
    void aTraceThatDoesNotFitCostsNoVerdictAndIsSoughtForwardsIfItCanBe() {
        Result.Complete result = checkWithoutRoomForMoves();

        assertThat(result.undecided()).isEmpty();
        assertThat(Findings.of(result)).extracting(Finding::name).contains("safe", "both");
        assertThat(traceOf("safe", result)).hasSize(120);
    }

    @Test
    void aConjunctionHasItsTraceThoughTheMovesDoNotFit() {
        assertThat(traceOf("both", checkWithoutRoomForMoves())).isNotEmpty();
    }

    @Test
    void anotherPropertyHasItsVerdictThoughTheMovesDoNotFit() {
        Result.Complete result = checkWithoutRoomForMoves(MIXED);

        assertThat(result.undecided()).isEmpty();
        assertThat(Findings.of(result)).extracting(Finding::name).contains("mixed");
    }

    @Test
    void anotherPropertyHasItsTraceThoughTheMovesDoNotFit() {
        assertThat(traceOf("mixed", checkWithoutRoomForMoves(MIXED)))
                .as("the trace of mixed")
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "(AG m.b < 4) and (AG m.a < 4), true, 0",
        "(AG m.b < 4) and (AG m.b < 2), false, 2",
        "(AG m.b < 4) or (AG m.b < 2), true, 0",
        "(AG m.b < 3) or (AG m.b < 2), false, 3",
        "(EF m.b == 2) and (EF m.b == 4), false, 0",
        "(EF m.b == 4) and (AG not deadlock), false, 3",
        "not ((EF m.b == 1) and (AG m.b < 4)), false, 1"
    })
    void questionsOfWhatIsReachableMayBeJoined(String formula, boolean holds, int steps) throws Exception {
        Result.Complete result =
                check("property p : " + formula, task -> ended(CompletableFuture.completedFuture(answerOf(task))));

        assertThat(result.undecided()).isEmpty();
        assertThat(result.properties().getLast().holds()).isEqualTo(holds);
        if (!holds) {
            assertThat(traceOf("p", result)).hasSize(steps);
        }
    }

    private static List<Counterexample.Entry> traceOf(String name, Result.Complete result) {
        return result.properties().stream()
                .filter(property -> property.name().equals(name))
                .collect(MoreCollectors.onlyElement())
                .counterexample()
                .trace();
    }

    private Result.Complete checkWithoutRoomForMoves() {
        return checkWithoutRoomForMoves("""
                property safe : AG a.done + b.done + c.done < 120
                property both : (AG a.done < 40) and (AG b.done < 40)
                """);
    }

    private Result.Complete checkWithoutRoomForMoves(String properties) {
        String text = """
                module Order { place todo = 40, done  anytime transition make : todo -> done }
                configuration A { instance a : Order  instance b : Order  instance c : Order }
                allow no_standstill
                """ + properties;
        CheckOptions exploring = new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000);
        try (LocalChecker checker = new LocalChecker(data, 1, 4 << 20)) {
            return (Result.Complete) checker.check("model", () -> ModelReader.parse(Models.sources(text)), exploring)
                    .result()
                    .join();
        }
    }

    /** The task with the claims runs out of memory, the count succeeds, and {@code further} runs the task that follows. */
    private static Result.Complete check(String properties, Function<Task, TaskRun> further) throws Exception {
        AtomicInteger started = new AtomicInteger();
        return (Result.Complete) JobDriver.start(
                        JobLabel.of("model", "job", Duration.ZERO),
                        ModelReader.parse(Models.sources(ORDER + properties)),
                        CheckOptions.DEFAULT,
                        (bytes, _) -> switch (started.getAndIncrement()) {
                            case 0 -> failing(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory");
                            case 1 -> ended(CompletableFuture.completedFuture(answerOf(CanonicalTask.decode(bytes))));
                            default -> further.apply(CanonicalTask.decode(bytes));
                        },
                        Runnable::run)
                .result()
                .get(1, TimeUnit.MINUTES);
    }

    private static TaskRun failing(NoVerdictException.Reason reason, String message) {
        return ended(CompletableFuture.failedFuture(new NoVerdictException(reason, message)));
    }

    private static TaskRun ended(CompletableFuture<Answer> answer) {
        return new Run(answer, Optional::empty);
    }

    private static Answer answerOf(Task task) {
        return new Answer(PlainExplorer.explore(task), Source.EXPLORED, List.of());
    }

    private static Answer withoutPaths(Task task) {
        Outcome whole = PlainExplorer.explore(task);
        List<Witness> met = Witness.notYetTraced(
                whole.witnesses().stream().map(Witness::goal).toList());
        return new Answer(
                new Outcome(true, whole.shares(), met, whole.work(), List.of(), false), Source.EXPLORED, List.of());
    }
}
