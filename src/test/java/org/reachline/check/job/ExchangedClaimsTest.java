package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Job;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.property.ClaimJudge;
import org.reachline.property.InterpretedSets;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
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
        for (long seed = 0; seed < 25L * SEEDS; seed++) {
            Task task = seed % 4 == 0 ? withClaims(Models.parse(SwitchWebs.text(seed)), seed) : task(seed, 1);
            ScriptedRunner runner = new ScriptedRunner(seed, ExchangedClaimsTest::judged);
            ParsedModel parsed = RandomPropertiesTest.withProperties(task);
            Job job = JobDriver.start(
                    JobLabel.of("ring", "1", Duration.ZERO), parsed, CheckOptions.DEFAULT, runner, Runnable::run);
            runner.answerAll(_ -> true);
            var _ = RandomPropertiesTest.assertRight(parsed, job.result().getNow(null), seed);
        }
    }

    @Test
    void eachLineOfASoundRingIsAskedOnceAndAlone() {
        ScriptedRunner runner = new ScriptedRunner(0, ExchangedClaimsTest::judged);
        Job job = JobDriver.start(
                JobLabel.of("ring", "1", Duration.ZERO), ring(3), CheckOptions.DEFAULT, runner, Runnable::run);
        runner.answerAll(_ -> true);

        assertThat(((Result.Complete) job.result().join()).properties()).allMatch(PropertyResult::holds);
        assertThat(runner.answered())
                .hasSize(3)
                .allMatch(run -> run.task().model().configurations().size() == 1);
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

    private static Outcome judged(Task task) {
        State[] entries = task.entries().stream()
                .map(entry -> State.declared(task.model(), entry))
                .toArray(State[]::new);
        return PlainExplorer.explore(task, RandomModels.STATE_LIMIT)
                .withVerdicts(ClaimJudge.judge(task, new InterpretedSets(new Interpreter(task.model()), entries)));
    }
}
