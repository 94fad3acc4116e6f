package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Status;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

/** A count answers only what the deciders have left open, and its verdicts join theirs. */
@Timeout(120)
class CountFocusTest {
    /** Night has too many states for the limit. The idle transitions keep a count from starting before the deciders have ended. */
    private static final String LINE = """
            module Press { place up = 1, down, spare
              transition close : up[30, 41] -> down  transition open : down[50, 60] -> up
              for i in 1..100 { transition idle[i] : spare -> spare }
              invariant single : up + down == 1 }
            module Store { place room = 1000000, parts  transition fill : room -> parts  transition empty : parts -> room }
            initial Day  allow never_fires
            configuration Day { instance press : Press  %s }
            configuration Night { instance store : Store  property refills : store.parts == 0 leads to store.parts > 0 }
            switch dusk : Day -> Night when press.up  switch dawn : Night -> Day when store.parts == 0
            """;

    @TempDir
    Path data;

    @Test
    void aGroupOfModesThatIsDecidedIsNotCounted() {
        Result.Decided result =
                (Result.Decided) check("property left : press.down leads to press.up within 70", 100_000);

        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.CLEAN);
        assertThat(result.configurations())
                .extracting(row -> row.states() != null)
                .containsExactly(true, false);
        assertThat(result.properties())
                .filteredOn(one -> one.name().equals("left"))
                .singleElement()
                .returns(CountRulings.HOW, PropertyResult::provedBy)
                .satisfies(one -> assertThat(one.value()).isEqualTo(60));
    }

    @Test
    void aFailureThatOnlyTheCountFindsHasItsTrace() {
        Result.Decided result =
                (Result.Decided) check("property left : press.down leads to press.up within 59", 100_000);

        assertThat(result.undecided()).isEmpty();
        assertThat(result.failedProperties())
                .singleElement()
                .satisfies(
                        failure -> assertThat(failure.counterexample().trace()).isNotEmpty());
    }

    @Test
    void aCountThatMeetsItsLimitLeavesItsQuestionUndecided() {
        Result.Decided result = (Result.Decided) check("property left : press.down leads to press.up within 70", 1);

        assertThat(result.undecidedNames()).containsExactly("left in Day");
    }

    @Test
    void aClaimAboutTheWholeGraphIsJudgedAcrossTheGroups() {
        Result result =
                checkWhole(LINE.formatted("").replace("1000000", "3") + "property left : EF store.parts == 4", 100_000);

        assertThat(result.status()).isEqualTo(Status.DECIDED);
        assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("left");
    }

    @Test
    void aProofThatTheCountContradictsOnTheWayHasTheWholeModelCounted() {
        String broken = "invariant stays : press.up  property left : press.down leads to press.up";
        Result result = checkWhole(LINE.formatted(broken).replace("1000000", "3"), 100_000);

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("Day.stays");
        assertThat(Defects.drain()).hasSize(1);
    }

    /** The line stands still once it has run, but no search can tell that Manual never moves. */
    @Test
    void aStandstillIsNotRuledOutBeforeAModeOfWhichNobodyKnowsWhetherItMoves() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Run { place a = 1, b  transition t : a[1, 2] -> b }
                module Store { place room = 10000000, parts
                  anytime transition load : room -> parts  transition ship : 10000001 * parts -> }
                configuration Main { instance r : Run }
                configuration Manual { instance s : Store }
                initial Main
                switch go : Main -> Manual when r.b
                allow no_standstill in Manual
                """));
        ScriptedRunner runner = new ScriptedRunner(0, ExchangedClaimsTest::judged);
        Board board = new Board(new ModelQuestions(parsed));

        count(parsed, new CountFocus(List.of(), Set.of(0)), runner)
                .partial()
                .orElseThrow()
                .postTo(board);

        assertThat(board.open()).contains(new Question.NoStandstill(0)).doesNotContain(new Question.NoDeadlock(0));
    }

    @Test
    void aTimeLockThatOnlyTheCountFindsIsAFinding() {
        String text = LINE.formatted("instance relay : Relay")
                + "module Relay { place shut = 1  transition buzz : shut[0, 0] -> shut }";
        Result.Decided result = (Result.Decided)
                checkLeavingOpen(text, 100_000, (_, question) -> question.equals(new Question.NoTimeLock(0)));

        assertThat(result.undecided()).isEmpty();
        assertThat(result.failedProperties()).singleElement().satisfies(failure -> {
            assertThat(failure.name()).isEqualTo("no_time_lock");
            assertThat(failure.counterexample()).isNotNull();
        });
    }

    private Result check(String property, long mostStates) {
        return checkWhole(LINE.formatted(property), mostStates);
    }

    /** The decider passes all but the property {@code left}. */
    private Result checkWhole(String text, long mostStates) {
        return checkLeavingOpen(
                text,
                mostStates,
                (questions, question) -> question instanceof Question.PropertyHolds(int index)
                        && questions.properties().get(index).name().equals("left"));
    }

    private Result checkLeavingOpen(String text, long mostStates, BiPredicate<ModelQuestions, Question> left) {
        Decider allButOne = (board, _) -> {
            board.sawEntered(1);
            for (Question question : board.open()) {
                if (board.questions().isRequired(question) && !left.test(board.questions(), question)) {
                    board.pass(question, new Ruling.Passed("by hand"));
                }
            }
        };
        CheckOptions options = new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, mostStates, false, 5_000);
        try (LocalChecker checker = new LocalChecker(data, Store.NONE, 2, 256L << 20, List.of(allButOne))) {
            return checker.check("model", () -> ModelReader.parse(Models.sources(text)), options.withVerdictsOnly(true))
                    .result()
                    .join();
        }
    }

    @Test
    void oneClaimOfARandomModelGetsTheVerdictOfAWholeCheckAndNoOtherGetsAny() {
        int sparedTasks = 0;
        for (int seed = 0; seed < Integer.getInteger("reachline.seeds", 60); seed++) {
            ParsedModel parsed = randomModel(seed);
            if (parsed.properties().isEmpty()) {
                continue;
            }
            ScriptedRunner wholeRunner = new ScriptedRunner(seed, ExchangedClaimsTest::judged);
            Result.Complete whole =
                    (Result.Complete) count(parsed, null, wholeRunner).result().getNow(null);
            int asked = new Random(seed).nextInt(parsed.properties().size());
            ScriptedRunner runner = new ScriptedRunner(seed, ExchangedClaimsTest::judged);
            PartialCount partial =
                    count(parsed, focusOn(parsed, asked), runner).partial().orElseThrow();
            Board board = new Board(new ModelQuestions(parsed));
            partial.postTo(board);
            Result.Decided decided = new DecidedResult(
                            label(), board, CountEvidence.ofGoals(partial.found()), partial.shares(), false, 0)
                    .result("open", null);

            new ExactAnswer(parsed, whole).assertAgreesWith(decided, "seed " + seed);
            assertThat(IntStream.range(0, parsed.properties().size()))
                    .filteredOn(index ->
                            board.ruling(new Question.PropertyHolds(index)).isPresent())
                    .isSubsetOf(asked);
            if (whole.failedProperties().stream().noneMatch(one -> one.name().equals("p" + asked))) {
                assertThat(board.isOpen(new Question.PropertyHolds(asked)))
                        .as("seed %d", seed)
                        .isFalse();
            }
            sparedTasks += wholeRunner.answered().size() - runner.answered().size();
        }

        assertThat(sparedTasks).isPositive();
    }

    private static ParsedModel randomModel(int seed) {
        Model model = seed % 2 == 0 ? RandomModels.model(seed) : Models.parse(LineRings.text(seed, 0));
        Task task = RandomClaims.withLocalClaims(RandomClaims.task(model, seed), seed);
        return RandomPropertiesTest.withProperties(task.withClaims(task.claims().stream()
                .filter(claim -> claim instanceof Claim.Holds || claim instanceof Claim.LeadsTo)
                .filter(claim -> !claim.equals(Claim.Holds.ALWAYS))
                .toList()));
    }

    private static CountFocus focusOn(ParsedModel parsed, int property) {
        Claim claim = parsed.properties().get(property).claim();
        List<Claim> claims =
                new ArrayList<>(Collections.nCopies(parsed.properties().size(), Claim.Holds.ALWAYS));
        claims.set(property, claim);
        Set<Integer> configurations = IntStream.range(
                        0, parsed.model().configurations().size())
                .filter(claim.scope()::judges)
                .boxed()
                .collect(Collectors.toSet());
        return new CountFocus(claims, configurations);
    }

    private static JobDriver count(ParsedModel parsed, @Nullable CountFocus focus, ScriptedRunner runner) {
        JobDriver driver =
                JobDriver.start(label(), parsed, CheckOptions.DEFAULT, runner, Runnable::run, focus, false, _ -> false);
        runner.answerAll(_ -> true);
        return driver;
    }

    private static JobLabel label() {
        return JobLabel.of("model", "job", Duration.ZERO);
    }
}
