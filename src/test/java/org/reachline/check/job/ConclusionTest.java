package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Answer;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Job;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.check.report.Json;
import org.reachline.check.report.TextReport;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.compose.Composer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** What a job decides after its count, and what it keeps where it cannot. */
final class ConclusionTest {
    private static final CheckOptions EXPLORING =
            new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);

    private static final String LATE_CYCLE = """
            module Order { place todo = 30000, done, a = 1, b, out
              transition make : todo[1, inf] -> done
              transition go : a -> b when not todo
              transition back : b -> a when not todo
              transition leave : b -> out
              transition again : out[1, inf] -> a }
            configuration A { instance o : Order }
            deny zero_time_cycle
            """;
    private static final String KILN = """
            module Kiln { place heat = 1, soak, cool, busy, done
              transition t : heat[1500000001, inf] -> soak
              transition u : soak[1500000002, inf] -> cool
              transition v : cool[1500000003, inf] -> busy
              transition w : busy[3, 5] -> done
              transition x : done[1, inf] -> heat }
            configuration C { instance k : Kiln }
            property handover : k.busy leads to k.done within 5
            """;

    @TempDir
    Path data;

    @Test
    void aDeniedCycleIsFoundBeyondTheSample() {
        Result.Complete result = check(LATE_CYCLE, EXPLORING);

        assertThat(failing(result)).containsExactly("zero_time_cycle in A");
        assertThat(result.failedProperties().getFirst().message()).contains("o.go and o.back");
    }

    @Test
    void aCycleBeyondTheSampleIsWarnedOfOrElseSaidToBePossible() {
        String text = LATE_CYCLE.replace("deny zero_time_cycle", "");
        Result.Complete unsearched = checkWith(text, task -> {
            if (!task.claims().isEmpty()) {
                throw new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory");
            }
            return PlainExplorer.explore(task);
        });

        assertThat(check(text, EXPLORING).warnings()).asString().contains("o.go and o.back");
        assertThat(check(text.replace("30000", "110000"), EXPLORING).warnings())
                .asString()
                .contains("not ruled out in A");
        assertThat(unsearched.warnings()).asString().contains("not ruled out in A");
        assertThat(unsearched.undecidedNames()).doesNotContain("zero_time_cycle in A");
    }

    @Test
    void aDeniedCycleIsRuledOutBeyondTheSample() {
        Result.Complete result = check("""
                module Order { place todo = 30000, done, a, b = 1
                  transition make : todo[1, inf] -> done
                  transition go : a -> b when not todo
                  transition back : b -> a when todo
                  transition rest : done[1, inf] -> done when not todo }
                configuration A { instance o : Order }
                deny zero_time_cycle
                """, EXPLORING);

        assertThat(failing(result)).isEmpty();
        assertThat(result.undecided()).isEmpty();
    }

    @Test
    void aCycleMayHaveAnytimeSteps() {
        assertThat(failing(check("""
                module M { place idle = 1, button = 1, busy  transition start : idle -> busy
                  transition work : busy[2, inf] -> busy  anytime transition press : button -> button }
                configuration A { instance m : M }
                deny zero_time_cycle
                """, EXPLORING))).containsExactly("zero_time_cycle in A");
    }

    @Test
    void aDeniedCycleIsUndecidedIfItsTaskFails() {
        Result.Complete result = checkWith(LATE_CYCLE, task -> {
            if (!task.claims().isEmpty()) {
                throw new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory");
            }
            return PlainExplorer.explore(task);
        });

        assertThat(result.states()).isEqualTo(30_003);
        assertThat(result.properties()).extracting(PropertyResult::name).doesNotContain("zero_time_cycle");
        assertThat(result.undecided())
                .filteredOn(open -> open.name().equals("zero_time_cycle"))
                .singleElement()
                .asString()
                .contains("out of memory", "allow zero_time_cycle in A");
    }

    @Test
    void theResultNeedsNoSearchOnceTheJobIsOutOfTime() {
        Conclusion conclusion = concluded("""
                module M { place a = 1, b, timer = 1  transition ring : timer[9, inf] -> timer
                  transition go : a -> b when timer  transition back : b -> a when timer }
                configuration A { instance m : M }
                allow no_time_lock
                """);

        Result.Complete result = Interruption.call(() -> true, () -> resultOf(conclusion));

        assertThat(result.warnings()).extracting(Warning::kind).contains(Warning.Kind.ZERO_TIME_CYCLE);
    }

    @Test
    void theTimeLimitLeavesTheCountsAndTheRestUndecided() {
        ScriptedRunner runner = new ScriptedRunner(0, PlainExplorer::explore);
        Conclusion conclusion = concluded(LATE_CYCLE);
        FollowUps followUps = new FollowUps(conclusion::nextQuestions, runner, EXPLORING, Runnable::run);

        assertThat(followUps.advance()).isFalse();
        followUps.abandon("the time limit has passed");

        assertThat(runner.ready(_ -> true)).isEmpty();
        assertThat(resultOf(conclusion).undecided())
                .isNotEmpty()
                .allMatch(open -> open.message().contains("the time limit has passed"));
    }

    @ParameterizedTest
    @CsvSource({"when not finished, 0", "'', 1"})
    void aPlannedEndBesideManyButtonsIsDecided(String guard, int findings) {
        String buttons = IntStream.range(0, 16)
                .mapToObj(index -> "instance t%1$d : Toggle  connect m.running -> t%1$d.running ".formatted(index))
                .collect(Collectors.joining());
        Result.Complete result = check("""
                module Toggle { input condition running  place off = 1, on_
                  anytime transition up : off -> on_ when running
                  anytime transition down : on_ -> off when running }
                module Machine { place idle = 1, busy, finished, key = 1
                  output condition running = not finished
                  anytime transition start : idle -> busy
                  transition stop : busy[2, inf] -> idle
                  anytime transition finish : idle -> finished
                  anytime transition turn : key -> key %s }
                configuration Run { instance m : Machine %s }
                configuration Off { }
                initial Run
                switch shut_down : Run -> Off when m.finished
                allow deadlock in Off
                """.formatted(guard, buttons), CheckOptions.DEFAULT);

        assertThat(result.undecided()).isEmpty();
        assertThat(failing(result)).hasSize(findings);
    }

    @ParameterizedTest
    @CsvSource({"'', 1", "transition work : b -> a, 0"})
    void aStandstillThatTheCountCannotJudgeIsDecidedAfterIt(String work, int findings) {
        String text = """
                module M { place a = 1, b  anytime transition up : a -> b  anytime transition down : b -> a  %s }
                configuration A { instance m : M }
                """.formatted(work);

        Result.Complete result = checkWith(text, task -> {
            if (task.seeksStandstill()) {
                throw StandstillSearch.undecided();
            }
            return compose(task);
        });

        assertThat(result.states()).isEqualTo(2);
        assertThat(result.undecided()).isEmpty();
        assertThat(failing(result)).hasSize(findings);
    }

    @Test
    void propertiesThatDoNotFitLeaveTheCounts() {
        String text = """
                module M { place a = 3, b  transition move : a[1, inf] -> b }
                configuration A { instance m : M }
                property stops : EF deadlock
                property moves : live m.move
                """;

        Result.Complete result = checkWith(text, task -> {
            if (!task.claims().isEmpty()) {
                throw new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory");
            }
            return compose(task);
        });

        assertThat(result.states()).isEqualTo(4);
        assertThat(failing(result)).containsExactly("deadlock in A");
        assertThat(result.undecidedNames()).containsExactly("stops", "moves");
    }

    @Test
    void aModelWithPropertiesIsCountedOnDisk() {
        Result.Complete result = checkInLittleMemory();

        assertThat(result.states()).isEqualTo(61 * 61 * 61);
        assertThat(result.deadlock()).isTrue();
    }

    @Test
    void aNestedPropertyIsJudgedOnDisk() {
        assertThat(checkInLittleMemory().undecided()).isEmpty();
    }

    private Result.Complete checkInLittleMemory() {
        return check("""
                module M { place a = 60, b = 60, c = 60, d, e, f
                  anytime transition x : a -> d
                  anytime transition y : b -> e
                  anytime transition z : c -> f }
                configuration C { instance m : M }
                allow no_standstill
                property ends : AG EF deadlock
                """, EXPLORING, 2 << 20);
    }

    @Test
    void aShortResponseIsExactBesideTimesTooLongToHold() {
        assertThat(check(KILN, EXPLORING).properties().getLast().value()).isEqualTo(5);
    }

    @Test
    void aResponseThatIsTooLongToMeasureHoldsWithoutAValue() {
        Result.Complete result = check(KILN + "property whole : k.heat leads to k.done", EXPLORING);

        assertThat(result.undecidedNames()).isEmpty();
        assertThat(result.properties())
                .extracting(PropertyResult::name, PropertyResult::holds, PropertyResult::value)
                .endsWith(tuple("handover", true, BigInteger.valueOf(5)), tuple("whole", true, null));
    }

    @Test
    void aResponseOfJustTheLongestTimeIsExact() {
        String text = KILN.replace("1500000003", "1294967290") + "property whole : k.heat leads to k.busy";

        Result.Complete result = check(text, EXPLORING);

        assertThat(result.undecidedNames()).isEmpty();
        assertThat(result.properties().getLast().value()).isEqualTo(4_294_967_293L);
        assertThat(check(text.replace("1294967290", "1294967291"), EXPLORING)
                        .properties()
                        .getLast()
                        .value())
                .isNull();
    }

    @Test
    void aResponseThatIsTooLongToHoldMissesAShortBound() {
        String text = """
                module Kiln { place heat = 1, soak, cool, done
                  transition t : heat[2000000000, inf] -> soak
                  transition u : soak[2000000000, inf] -> cool
                  transition v : cool[2000000000, inf] -> done
                  transition w : done[2000000000, inf] -> heat }
                configuration C { instance k : Kiln }
                property whole : k.heat leads to k.done within 5
                """;

        Result.Complete result = check(text, EXPLORING);

        assertThat(failing(result)).containsExactly("whole");
        assertThat(result.counterexamples().getFirst().trace()).isNotEmpty();
        assertThat(result.properties().getLast().value()).isNull();
        assertThat(result.properties().getLast().message()).contains("can take 4294967294 or more");
    }

    @Test
    void aCheckThatCouldNotKeepItsGraphSaysSoAndKeepsItsVerdict() throws IOException {
        CheckOptions keeping =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 0, true);
        Files.createFile(data.resolve("store"));

        Result.Complete result = check(Models.PUSHER, keeping);

        assertThat(result.deadlock()).isTrue();
        assertThat(Json.write(result)).contains("\"graph_missing\":true");
        assertThat(TextReport.of(result, () -> Models.parse(Models.PUSHER))).contains("The graph was not kept");
        Files.delete(data.resolve("store"));
        assertThat(Json.write(check(Models.PUSHER, keeping))).doesNotContain("graph_missing");
    }

    private static List<String> failing(Result result) {
        return Findings.of(result).stream().map(Finding::name).toList();
    }

    private static Outcome compose(Task task) {
        return new Composer(Store.NONE, new MemoryPool(1 << 28))
                .compose(task, _ -> {})
                .outcome();
    }

    private Result.Complete check(String text, CheckOptions options) {
        return check(text, options, 1 << 28);
    }

    private Result.Complete check(String text, CheckOptions options, long memoryBytes) {
        return (Result.Complete) result(text, options, memoryBytes);
    }

    private Result result(String text, CheckOptions options, long memoryBytes) {
        try (LocalChecker checker = new LocalChecker(data, 1, memoryBytes)) {
            return checker.check("model", () -> ModelReader.parse(Models.sources(text)), options)
                    .result()
                    .join();
        }
    }

    private static Result.Complete checkWith(String text, Function<Task, Outcome> engine) {
        ScriptedRunner runner = new ScriptedRunner(0, engine);
        Job job = JobDriver.start(
                JobLabel.of("model", "job", Duration.ZERO),
                ModelReader.parse(Models.sources(text)),
                CheckOptions.DEFAULT,
                runner,
                Runnable::run);
        runner.answerAll(_ -> true);
        return (Result.Complete) job.result().resultNow();
    }

    private static Conclusion concluded(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        BuiltInProperties properties = new BuiltInProperties(parsed);
        TaskPlan agenda = new TaskPlan(properties, List.of(), new TraceBudget(Witness.MAX_MOVES));
        ModelPart part = agenda.cutter().cut(agenda.plan().getFirst().entries());
        agenda.answered(
                part,
                new Answer(
                        PlainExplorer.explore(
                                CanonicalTask.decode(part.canonical().bytes())),
                        Source.EXPLORED,
                        List.of()));
        return new Conclusion(parsed, properties, agenda, agenda.cover().orElseThrow(), _ -> false);
    }

    static Result.Complete resultOf(Conclusion conclusion) {
        WholeCount count = conclusion.count();
        JobLabel label = JobLabel.of("model", "job", Duration.ZERO);
        BuiltInProperties builtIn = Interruption.shielded(
                () -> new BuiltInProperties(count.rulings().questions().parsed()));
        return CompleteResult.ofCountAlone(count, builtIn, label, label.timed(Work.NONE));
    }
}
