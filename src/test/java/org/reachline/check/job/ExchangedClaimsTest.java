package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Job;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.check.TaskSpaces;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.property.PlainVerdicts;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.part.PartStore;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

/** Properties of the whole graph are judged task by task, with the verdicts of the listed graph and with traces that replay. */
final class ExchangedClaimsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 12);
    private static final int REVISIONS = 4;

    @ParameterizedTest
    @EnumSource
    void chainsOfEditsWithOneStoreHaveTheVerdictsOfTheListedGraph(CheckOptions.Method method, @TempDir Path data) {
        CheckOptions options = new CheckOptions(true, method, 0, 1_000_000, false, 5_000);
        List<Counterexample> found = new ArrayList<>();
        try (LocalChecker checker = new LocalChecker(data, new MemoryStore(), 2, 1 << 28)) {
            for (long seed = 0; seed < SEEDS; seed++) {
                for (int revision = 0; revision < (method == CheckOptions.Method.AUTO ? REVISIONS : 1); revision++) {
                    ParsedModel parsed = RandomPropertiesTest.withProperties(task(seed, revision));
                    Result result = checker.check("ring", () -> parsed, options)
                            .result()
                            .join();
                    found.addAll(RandomPropertiesTest.assertRight(parsed, result, seed + "/" + revision));
                }
            }
        }
        assertThat(found)
                .filteredOn(one -> one.loop() != null
                        && one.trace().subList(one.loop(), one.trace().size()).stream()
                                .anyMatch(entry -> entry.switchName() != null))
                .isNotEmpty();
    }

    /** Many more models than the engines have time for, with the plain interpreter in their place. */
    @Test
    void manyModelsHaveTheVerdictsOfTheListedGraph() {
        for (long seed = 0; seed < 15L * SEEDS; seed++) {
            Task task = seed % 4 == 0 ? withClaims(Models.parse(SwitchWebs.text(seed)), seed) : task(seed, 1);
            var _ = checkPlainly(RandomPropertiesTest.withProperties(task), seed);
        }
    }

    @Test
    void questionsWithSinksOrARootAreJudgedOnTheKeptGraphs(@TempDir Path data) {
        int loaded = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            String text = seed % 2 == 0 ? SwitchWebs.text(seed) : LineRings.text(seed, 1);
            MemoryStore store = new MemoryStore();
            try (LocalChecker checker = new LocalChecker(data, store, 2, 1 << 28)) {
                checker.check(
                                "plain",
                                () -> ModelReader.parse(Models.sources(text)),
                                CheckOptions.DEFAULT.keepingGraph(CheckOptions.Method.EXPLORE))
                        .result()
                        .join();
            }
            WholeGraphs graphs = new WholeGraphs(new PartStore(store));
            try (LocalExplorer explorer = new LocalExplorer(
                    data.resolve("explorer"), new MemoryPool(1 << 28), new TaskSpaces(), graphs, Integer.MAX_VALUE)) {
                for (ScriptedRunner.Run run :
                        checkPlainly(RandomPropertiesTest.withProperties(withClaims(Models.parse(text), seed)), seed)) {
                    byte[] bytes = CanonicalTask.of(run.task()).bytes();
                    Task task = CanonicalTask.decode(bytes);
                    if (!task.claims().isEmpty() && graphs.of(task).isEmpty()) {
                        Outcome outcome = explorer.start(bytes, CheckOptions.DEFAULT, 2)
                                .outcome()
                                .join();

                        assertThat(outcome.verdicts())
                                .as("seed %s", seed)
                                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("trace")
                                .isEqualTo(judged(task).verdicts());
                        Outcomes.assertAgree(task, PlainExplorer.explore(task), outcome, "seed " + seed);
                        loaded += outcome.work().exploredStates() == 0 ? 1 : 0;
                    }
                }
            }
        }
        assertThat(loaded).isGreaterThan(SEEDS);
    }

    /** The last number is the most configurations of a task. Sinks and a root count, and the whole model has 6. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # A ring does not justify itself: nothing ever marks b.broken.
            [1, 2] | property p : AG (in A implies EF b.broken)            | 1
            # A wait ends with the exit.
            [1, 2] | property p : in A leads to not in A or a.busy within 1 | 1
            # A wait passes through B, whose time comes back to A.
            [1, 2] | property p : a.idle leads to a.busy or b.busy or in C within 3 | 3
            # A wait can circle through all lines in no time. Only the whole graph tells whether time can pass too, which fails.
            [1, 2] | property p : a.idle leads to a.busy or b.busy or c.busy | 6
            [0, 0] | property p : a.idle leads to a.busy or b.busy or c.busy | 6
            # The trace must not take the way back, though the goal can be reached from there too.
            [1, 2] | switch ba : B -> A when b.idle  property p : not E[not a.broken U c.busy] | 1
            # Only the whole graph tells that a circle through all lines is unfair.
            [1, 2] | fair a.start  property p : AF (a.busy or b.busy or c.busy) | 6
            # Fairness joins nothing while no waiting path leaves its line.
            [1, 2] | fair a.finish  property p : a.start leads to a.finish after 1  property q : AG (a.busy implies AF a.idle) | 2
            """)
    void waitsAndCirclesAcrossLinesHaveTheVerdictsOfTheListedGraph(
            String start, String properties, int mostConfigurations) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                initial A
                module Station { place idle = 1, busy, broken
                  transition start : idle%s -> busy  transition finish : busy[2, 3] -> idle }
                configuration A { instance a : Station }  configuration B { instance b : Station }
                configuration C { instance c : Station }
                configuration X extends A {}  configuration Y extends B {}  configuration Z extends C {}
                switch ab : A -> B when a.idle  switch bc : B -> C when b.idle  switch ca : C -> A when c.idle
                %s
                """.formatted(start, properties)));

        assertThat(checkPlainly(parsed, 0).stream()
                        .mapToInt(run -> run.task().model().configurations().size())
                        .max())
                .hasValue(mostConfigurations);
    }

    @Test
    void deepFormulasAreJudgedOverModesThatSwitchFreely() {
        String next = "property next : " + "EX AX ".repeat(15) + "(s.idle or s.busy or s.done)";
        String until = "property until : " + "E[".repeat(99) + "s.idle" + " U s.busy]".repeat(99);
        String never = "property never : " + "AX ".repeat(31) + "s.idle";

        for (String property : List.of(next, until, never)) {
            Result.Complete result =
                    (Result.Complete) check(freeModes(6, property), new ScriptedRunner(0, ExchangedClaimsTest::judged));

            assertThat(result.undecided()).isEmpty();
            assertThat(result.properties().getLast().holds()).isEqualTo(!property.equals(never));
        }
    }

    @Test
    void aWaitThatCanTakeEveryExitCostsAFewTasksForEachMode() {
        int modes = 20;

        assertThat(checkPlainly(freeModes(modes, "property p : s.done leads to s.busy within 9"), 0))
                .hasSizeLessThanOrEqualTo(5 * modes);
    }

    @ParameterizedTest
    @CsvSource({"s.idle leads to s.done", "s.start leads to s.finish"})
    void aLateResponseBehindAnyOfManyExitsHasItsTrace(String property) {
        for (int slow = 0; slow < 5; slow++) {
            StringBuilder text = new StringBuilder("""
                    module Hub { place home = 1, idle  transition start : home[1, inf] -> idle }
                    module Station(n) { place busy = 1, done  transition finish : busy[n, inf] -> done
                      transition clear : done[1, inf] -> busy }
                    configuration H { instance s : Hub }  initial H
                    """);
            for (int mode = 0; mode < 5; mode++) {
                text.append(
                        "configuration M%1$d { instance s : Station(%2$d) }  urgent switch s%1$d : H -> M%1$d when s.idle\n"
                                .formatted(mode, mode == slow ? 9 : 2));
            }

            var _ = checkPlainly(
                    ModelReader.parse(Models.sources(text + "property p : " + property + " within 5")), slow);
        }
    }

    @Test
    void aWaitThroughAnyOfManyChangeoversCostsAFewTasksForEachMode() {
        int recipes = 20;
        StringBuilder text = new StringBuilder("""
                module Station(n) { place idle = 1, busy, done  transition start : idle[1, 2] -> busy
                  transition finish : busy[n, inf] -> done  transition clear : done[1, inf] -> idle }
                module Setup { place begun = 1, over  transition finish : begun[2, inf] -> over }
                initial M0  property p : s.done leads to s.busy within 9
                """);
        for (int from = 0; from < recipes; from++) {
            text.append("""
                    configuration M%1$d { instance s : Station(%1$d + 1) }  configuration C%1$d { instance c : Setup }
                    urgent switch ready%1$d : C%1$d -> M%1$d when c.over
                    """.formatted(from));
            for (int to = 0; to < recipes; to++) {
                text.append("switch s%1$d_%2$d : M%1$d -> C%2$d when s.done\n".formatted(from, to));
            }
        }

        assertThat(checkPlainly(ModelReader.parse(Models.sources(text.toString())), 0)
                        .size())
                .isLessThanOrEqualTo(7 * 2 * recipes);
    }

    @Test
    void aWaitMayPassThroughOverAThousandTasks() {
        int length = 1_400;
        StringBuilder text = new StringBuilder("""
                module M { place a = 1, b  transition t : a[1, inf] -> b }  module Z { place done = 1  transition t : done[1, inf] -> done }
                initial C0  property p : m.a leads to z.done  configuration C%d { instance z : Z }
                """.formatted(length));
        for (int index = 0; index < length; index++) {
            text.append("configuration C%1$d { instance m : M }  urgent switch s%1$d : C%1$d -> C%2$d when m.b\n"
                    .formatted(index, index + 1));
        }

        Result result = check(
                ModelReader.parse(Models.sources(text.toString())), new ScriptedRunner(0, ExchangedClaimsTest::judged));

        assertThat(((Result.Complete) result).properties().getLast().value()).isEqualTo(length);
    }

    private static ParsedModel freeModes(int modes, String property) {
        StringBuilder text = new StringBuilder("""
                module Station(n) { place idle = 1, busy, done  transition start : idle[1, 2] -> busy
                  transition finish : busy[n, inf] -> done  transition clear : done[1, inf] -> idle }
                initial M0
                """);
        for (int from = 0; from < modes; from++) {
            text.append("configuration M%d { instance s : Station(%d) }\n".formatted(from, from + 1));
            for (int to = (from + 1) % modes; to != from; to = (to + 1) % modes) {
                text.append("switch s%1$d_%2$d : M%1$d -> M%2$d when s.done\n".formatted(from, to));
            }
        }
        return ModelReader.parse(Models.sources(text + property));
    }

    @Test
    void eachLineOfASoundRingIsAskedOnceAndAlone() {
        assertThat(checkPlainly(ring(3), 0))
                .hasSize(3)
                .allMatch(run -> run.task().model().configurations().size() == 1);
    }

    /** A guess never becomes a verdict: whichever tasks fail, the model is counted, and each property is right or undecided. */
    @Test
    void aQuestionWithoutAnAnswerLeavesOnlyItsPropertiesUndecided() {
        int undecided = 0;
        int decided = 0;
        for (long seed = 0; seed < 4L * SEEDS; seed++) {
            Task task = task(seed, 0);
            SplittableRandom random = new SplittableRandom(seed);
            Result.Complete result = (Result.Complete) check(
                    RandomPropertiesTest.withProperties(task), new ScriptedRunner(seed, asked -> {
                        if (!asked.claims().isEmpty() && random.nextInt(4) == 0) {
                            throw new NoVerdictException(NoVerdictException.Reason.OUT_OF_MEMORY, "no room");
                        }
                        return judged(asked);
                    }));

            List<Verdict> expected = PlainVerdicts.of(task);
            for (PropertyResult own : result.properties()) {
                if (Allowance.named(own.name()).isEmpty()) {
                    Verdict right = expected.get(Integer.parseInt(own.name().substring(1)));
                    assertThat(own)
                            .as("seed %d", seed)
                            .returns(right.holds(), PropertyResult::holds)
                            .returns(right.value(), PropertyResult::value);
                    decided++;
                }
            }
            assertThat(result.undecided())
                    .allSatisfy(open -> assertThat(open.toString()).contains("no room"));
            undecided += result.undecided().size();
        }
        assertThat(List.of(decided, undecided)).allMatch(count -> count > SEEDS);
    }

    @Test
    void anEditToOneLineLeavesTheOthersReused(@TempDir Path data) {
        try (LocalChecker checker = new LocalChecker(data, new MemoryStore(), 2, 1 << 28)) {
            var _ = checker.check("before", () -> ring(3), CheckOptions.DEFAULT)
                    .result()
                    .join();
            Result.Complete after = (Result.Complete) checker.check("after", () -> ring(5), CheckOptions.DEFAULT)
                    .result()
                    .join();

            assertThat(after.configurations())
                    .extracting(row -> row.reuse().source() == Source.STORED)
                    .containsExactly(true, false, true);
            assertThat(after.properties())
                    .filteredOn(one -> one.name().equals("b_responds"))
                    .extracting(PropertyResult::value)
                    .containsExactly(BigInteger.valueOf(5));
        }
    }

    /** Holds a check by the plain interpreter to the listed graph, and returns its tasks. */
    private static List<ScriptedRunner.Run> checkPlainly(ParsedModel parsed, long seed) {
        ScriptedRunner runner = new ScriptedRunner(seed, ExchangedClaimsTest::judged);
        var _ = RandomPropertiesTest.assertRight(parsed, check(parsed, runner), seed);
        return runner.answered();
    }

    private static Result check(ParsedModel parsed, ScriptedRunner runner) {
        Job job = JobDriver.start(
                JobLabel.of("ring", "1", Duration.ZERO), parsed, CheckOptions.DEFAULT, runner, Runnable::run);
        runner.answerAll(_ -> true);
        return job.result().getNow(null);
    }

    private static ParsedModel ring(int time) {
        return ModelReader.parse(Models.sources("""
            initial A
            module Station(n) { place idle = 1, busy
              transition start : idle[1, 2] -> busy  transition finish : busy[n, inf] -> idle }
            configuration A { instance a : Station(2) }
            configuration B { instance b : Station(%s) }
            configuration C { instance c : Station(4) }
            switch ab : A -> B when a.idle  switch bc : B -> C when b.idle  switch ca : C -> A when c.idle
            property a_works : live a  property b_works : live b  property c_works : live c
            property b_responds : b.busy leads to b.idle within 9
            property hands_over : AG EF in A
            """.formatted(time)));
    }

    private static Task task(long seed, int revision) {
        return withClaims(Models.parse(LineRings.text(seed, revision)), seed);
    }

    private static Task withClaims(Model model, long seed) {
        Task task = RandomClaims.task(model, seed);
        return task.withClaims(task.claims().stream()
                .filter(claim -> claim instanceof Claim.Holds || claim instanceof Claim.LeadsTo)
                .toList());
    }

    static Outcome judged(Task task) {
        return judged(task, RandomModels.STATE_LIMIT);
    }

    static Outcome judged(Task task, int mostStates) {
        State[] entries = task.entries().stream()
                .map(entry -> State.declared(task.model(), entry))
                .toArray(State[]::new);
        return PlainExplorer.explore(task, mostStates)
                .withVerdicts(ClaimJudge.judge(task, new InterpretedSets(new Interpreter(task.model()), entries)));
    }
}
