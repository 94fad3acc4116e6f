package org.reachline.check.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.check.Status;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.check.deciding.Deciders;
import org.reachline.check.deciding.ModelBytes;
import org.reachline.check.report.JUnitReport;
import org.reachline.check.report.Json;
import org.reachline.check.report.TextReport;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.decide.Decider;
import org.reachline.decide.Decisions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.explore.Assignment;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Verdict;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.ListingDecider;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.walk.WalkDecider;

/** Runs hand-written deciders through a local check's scheduler, store and count. */
@Timeout(120)
class DecidingDriverTest {
    /** It has too many transitions and too long delays to be counted before its deciders have ended. */
    private static final String LINE = """
            module Press {
              place up = 1, down, spare
              transition close : up[30, 41] -> down
              transition open : down[50, 60] -> up
              %s
              invariant single : up + down == 1
              property back : down leads to up within LIMIT
            }
            configuration Day { instance press : Press }
            allow never_fires
            """.formatted(IntStream.range(0, 100)
            .mapToObj(index -> "transition idle%d : spare -> spare".formatted(index))
            .collect(Collectors.joining("\n")));

    static final String SOUND = LINE.replace("LIMIT", "100");
    static final String LATE = LINE.replace("LIMIT", "55");
    static final CheckOptions VERDICTS_ONLY = CheckOptions.DEFAULT.withVerdictsOnly(true);
    private static final CheckOptions TOO_FEW_STATES =
            new CheckOptions(true, CheckOptions.Method.EXPLORE, 0, 1, false, 5_000);
    private static final Question BACK = new Question.PropertyHolds(0);
    static final Decider ALL_BUT_PROPERTIES = new ListingDecider();
    static final Decider BOUND = (board, _) -> board.pass(BACK, new Ruling.Passed("by hand", 60L, null));
    static final Decider LATE_RUN = (board, _) -> board.fail(
            BACK, new Ruling.Failed("by hand", List.of(new Move.Fire(30, List.of(0)), new Move.Fire(60, List.of(1)))));
    static final Decider ENDLESS = (_, _) -> {
        while (true) {
            Interruption.poll();
            LockSupport.parkNanos(1_000_000);
        }
    };

    @TempDir
    Path data;

    private final Store store = new MemoryStore();

    @Test
    void aModelThatIsWhollyDecidedIsNotCountedAndShowsATimeAsABound() {
        Result.Decided result = (Result.Decided) check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, BOUND);

        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.CLEAN);
        assertThat(Json.write(result))
                .contains("\"status\":\"decided\"", "\"at_most\":60,\"proved_by\":\"by hand\"", "\"entered\":true")
                .doesNotContain("\"value\"");
        assertThat(TextReport.of(result, () -> Models.parse(SOUND))).contains("at most 60", "by hand");
        assertThat(result.work().exploredStates()).isZero();
    }

    @Test
    void aBoundThatARunHasMetIsTheValue() {
        Result.Decided result = (Result.Decided)
                check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, BOUND, (board, _) -> board.sawValue(0, 60));

        assertThat(result.properties().getLast().value()).isEqualTo(60);
        assertThat(result.properties().getLast().atMost()).isNull();
    }

    @Test
    void whatTheDecidersLeaveOpenIsCounted() {
        assertThat(proofOfBack(check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES))).isEqualTo(CountRulings.HOW);
        assertThat(check(SOUND.replace("30, 41", "30, 42"), VERDICTS_ONLY).status())
                .isEqualTo(Status.COMPLETE);
    }

    private static @Nullable String proofOfBack(Result result) {
        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.CLEAN);
        return ((Result.Decided) result).properties().getLast().provedBy();
    }

    @Test
    void idleCoresCountWhatIsLeftOfAFaultyModel() {
        Result result = check(LATE, VERDICTS_ONLY, LATE_RUN);

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.FOUND);
    }

    @Test
    void aDeciderWithADefectCostsOnlyItsOwnVerdicts() {
        Decider broken = (_, _) -> {
            throw new IllegalStateException("broken");
        };

        assertThat(check(SOUND, VERDICTS_ONLY, broken, ALL_BUT_PROPERTIES, BOUND)
                        .status())
                .isEqualTo(Status.DECIDED);
        assertThat(Defects.drain()).hasSize(1);
    }

    @Test
    void aDeciderWhoseRunDoesNotReplayLosesItsPasses() {
        Decider astray = (board, _) -> {
            board.pass(BACK, new Ruling.Passed("wrongly", 55L, null));
            board.fail(new Question.InvariantHolds(0, 0), new Ruling.Failed("wrongly", List.of()));
        };

        assertThat(Findings.of(check(LATE, VERDICTS_ONLY, ALL_BUT_PROPERTIES, astray)))
                .extracting(Finding::name)
                .containsExactly("press.back in Day");
        assertThat(Defects.drain()).isNotEmpty();
    }

    @Test
    void aRevisionThatWasDecidedBeforeComesFromTheStore() {
        var _ = check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, BOUND);
        Result.Decided again = (Result.Decided) check(SOUND, VERDICTS_ONLY, ENDLESS);

        assertThat(again.configurations().getFirst().reuse().source()).isEqualTo(Source.STORED);
        assertThat(ExitCode.of(again)).isEqualTo(ExitCode.CLEAN);
    }

    @Test
    void aResultTellsWhatItsStoredProofsAndItsStoredVerdictsHadCost() {
        byte[] key = {1};
        Decider proving = (_, resources) -> {
            if (resources.store().get(key).isEmpty()) {
                for (long begun = resources.meter().millis(); resources.meter().millis() <= begun + 50; ) {
                    Thread.onSpinWait();
                }
                assertThat(resources.store().put(key, key)).isTrue();
            }
        };

        Result.Judged first = (Result.Judged) check(SOUND, VERDICTS_ONLY, proving, ALL_BUT_PROPERTIES, BOUND);
        Result.Judged edited = (Result.Judged) check(LATE, VERDICTS_ONLY, proving, ALL_BUT_PROPERTIES, LATE_RUN);
        Result.Judged again = (Result.Judged) check(LATE, VERDICTS_ONLY, ENDLESS);

        assertThat(first.work().savedCpuSeconds()).isZero();
        assertThat(edited.work().savedCpuSeconds()).isGreaterThanOrEqualTo(0.05);
        assertThat(again.work().savedCpuSeconds())
                .isGreaterThanOrEqualTo(edited.work().savedCpuSeconds());
    }

    @Test
    void aRevisionInAnotherFolderWithOtherCommentsComesFromTheStoreWithItsOwnLocations() {
        var _ = check(LATE, VERDICTS_ONLY, ALL_BUT_PROPERTIES, LATE_RUN);
        Sources moved = new Sources("r2/main.tnces", Map.of("r2/main.tnces", ("# Reviewed\n" + LATE).getBytes(UTF_8)));
        try (LocalChecker checker = checker()) {
            Result.Decided again =
                    (Result.Decided) checker.check("model", () -> ModelReader.parse(moved), VERDICTS_ONLY)
                            .result()
                            .join();

            assertThat(again.configurations().getFirst().reuse().source()).isEqualTo(Source.STORED);
            assertThat(again.failedProperties())
                    .singleElement()
                    .satisfies(failure -> assertThat(failure.location())
                            .isEqualTo(ModelReader.parse(moved)
                                    .properties()
                                    .getFirst()
                                    .location()));
        }
    }

    @Test
    void aRevisionWithAnotherBoundDoesNotComeFromTheStore() {
        var _ = check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, BOUND);

        assertThat(ExitCode.of(check(LATE, VERDICTS_ONLY))).isEqualTo(ExitCode.FOUND);
    }

    @Test
    void whatDecidersLeftOpenForLackOfMemoryIsTriedAgainByTheNextCheck() {
        assertThat(proofOfBack(check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, boundWithMemory(Long.MAX_VALUE / 2))))
                .isEqualTo(CountRulings.HOW);

        assertThat(proofOfBack(check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, boundWithMemory(1))))
                .isEqualTo("by hand");
    }

    @Test
    void decidersThatLackMemoryKeepTheirOtherVerdicts() {
        Result.Decided result =
                (Result.Decided) check(SOUND, TOO_FEW_STATES, boundWithMemory(Long.MAX_VALUE / 2), ALL_BUT_PROPERTIES);

        assertThat(result.undecidedNames()).containsExactly("press.back in Day");
    }

    @Test
    void decidersThatLackMemoryThoughTheyAreAloneAreNotTriedOnDisk() {
        AtomicInteger attempts = new AtomicInteger();
        Result result =
                check(SOUND, VERDICTS_ONLY, (_, _) -> attempts.incrementAndGet(), boundWithMemory(Long.MAX_VALUE / 2));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(attempts).hasValue(1);
    }

    /** Like the proofs, it takes an account of its own, and goes on without its proof if that is refused. */
    private static Decider boundWithMemory(long bytes) {
        return (board, resources) -> {
            try (MemoryAccount tables = resources.memory().newAccount()) {
                tables.take(bytes);
                BOUND.decide(board, resources);
            } catch (NoVerdictException refused) {
                assertThat(board.isOpen(BACK)).isTrue();
            }
        };
    }

    @Test
    void withoutReuseNoDeciderSeesTheStore() {
        var _ = check(SOUND, VERDICTS_ONLY, ALL_BUT_PROPERTIES, BOUND);
        List<Store> seen = new CopyOnWriteArrayList<>();
        CheckOptions cold =
                new CheckOptions(false, CheckOptions.Method.AUTO, 0, 1_000_000, false, 5_000).withVerdictsOnly(true);
        var _ = check(SOUND, cold, (_, resources) -> seen.add(resources.store()));

        assertThat(seen).containsExactly(Store.NONE);
    }

    @Test
    void aCountThatMeetsItsLimitKeepsTheVerdictsAndIsNoPass() {
        Result.Decided result = (Result.Decided) check(SOUND, TOO_FEW_STATES, ALL_BUT_PROPERTIES, BOUND);

        assertThat(result.error()).contains("states");
        assertThat(result.undecided()).isEmpty();
        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.NO_VERDICT);
        assertThat(new String(
                        JUnitReport.toXml(List.of(JUnitReport.of(result, () -> Models.parse(SOUND), false))), UTF_8))
                .contains("errors=\"1\"", "not counted", "value: at most 60");
    }

    @Test
    void aFindingOutweighsTheLimitOfTheCount() {
        Result.Decided result = (Result.Decided) check(LATE, TOO_FEW_STATES, LATE_RUN);

        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.FOUND);
        assertThat(result.failedProperties()).singleElement().satisfies(failure -> {
            assertThat(failure.message()).isEqualTo("the response can break its limit: it must take at most 55");
            assertThat(requireNonNull(failure.counterexample()).trace()).hasSize(2);
        });
        assertThat(result.undecidedNames()).contains("Day.press.single", "deadlock in Day");
    }

    /** The search meets the violation after 2,000 states, which is more than a failed job's own brief search visits. */
    @Test
    void aViolationThatOnlyTheCountHasMetIsKeptAtItsLimitAndNothingElseIsPassed() {
        CheckOptions options = new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, 20_000, false, 5_000);
        Result.Decided result = (Result.Decided) check("""
                module Order { place todo = 1000000000, done  transition make : todo -> done
                  invariant few : done < 2000  invariant not_all : done < 1000000000 }
                configuration Day { instance order : Order }
                """, options);

        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.FOUND);
        assertThat(result.configurations().getFirst().violated()).containsExactly("order.few");
        assertThat(result.undecidedNames()).contains("Day.order.not_all", "deadlock in Day");
    }

    @Test
    void anUnboundedModelFailsWhateverIsDecided() {
        Result result = check(
                "module Source { place made  transition make : -> made }  configuration C { instance s : Source }",
                CheckOptions.DEFAULT,
                ENDLESS);

        assertThat(result.status()).isEqualTo(Status.FAILED);
    }

    @Test
    void aCountThatContradictsAProofStandsAndIsADefect() {
        Result result =
                check(LATE, VERDICTS_ONLY, (board, _) -> board.pass(BACK, new Ruling.Passed("wrongly", 55L, null)));

        assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("press.back in Day");
        assertThat(Defects.drain()).singleElement().asString().contains("press.back");
    }

    @Test
    void aProofThatACountHasContradictedNeverPassesItsModelAgain() {
        Decider wrong = (board, _) -> board.pass(BACK, new Ruling.Passed("wrongly", 55L, null));
        assertThat(ExitCode.of(check(LATE, VERDICTS_ONLY, ALL_BUT_PROPERTIES, wrong)))
                .isEqualTo(ExitCode.CLEAN);
        assertThat(ExitCode.of(check(LATE, CheckOptions.DEFAULT, ALL_BUT_PROPERTIES, wrong)))
                .isEqualTo(ExitCode.FOUND);
        assertThat(Defects.drain()).hasSize(1);

        assertThat(ExitCode.of(check(LATE, VERDICTS_ONLY, ALL_BUT_PROPERTIES, wrong)))
                .isEqualTo(ExitCode.FOUND);
    }

    @Test
    void aBoundBelowTheCountedValueIsADefect() {
        Result result =
                check(SOUND, VERDICTS_ONLY, (board, _) -> board.pass(BACK, new Ruling.Passed("wrongly", 59L, null)));

        assertThat(((Result.Complete) result).properties().getLast().value()).isEqualTo(60);
        assertThat(((Result.Complete) result).undecided())
                .singleElement()
                .asString()
                .contains("contradict", "press.back");
        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.NO_VERDICT);
        assertThat(Defects.drain()).hasSize(1);
    }

    private static TaskRunner countingAllAsHolding() {
        ScriptedRunner counts = new ScriptedRunner(
                0,
                task -> ExchangedClaimsTest.judged(task)
                        .withVerdicts(Lists.transform(task.claims(), _ -> new Verdict(true, BigInteger.TEN, null))));
        return (task, options) -> {
            TaskRun run = counts.start(task, options);
            counts.answerAll(_ -> true);
            return run;
        };
    }

    @Test
    void aRunThatContradictsACountStandsAndNothingPasses() {
        TaskRunner wrong = countingAllAsHolding();

        Result.Decided result =
                (Result.Decided) start(LATE, VERDICTS_ONLY, Duration.ofDays(1), Store.NONE, wrong, LATE_RUN)
                        .result()
                        .join();

        assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("press.back in Day");
        assertThat(result.undecidedNames()).contains("verdict (internal error)", "Day.press.single");
        assertThat(Defects.drain()).hasSize(1);
    }

    @Test
    void aCountThatARunHasContradictedNeverPassesItsModelAgain() {
        TaskRunner wrong = countingAllAsHolding();
        var _ = start(LATE, VERDICTS_ONLY, Duration.ofDays(1), store, wrong, LATE_RUN)
                .result()
                .join();

        for (CheckOptions again : List.of(VERDICTS_ONLY, CheckOptions.DEFAULT)) {
            assertThat(Findings.of(start(LATE, again, Duration.ofDays(1), store, wrong, LATE_RUN)
                            .result()
                            .join()))
                    .extracting(Finding::name)
                    .containsExactly("press.back in Day");
        }
        assertThat(Defects.drain()).isNotEmpty();
    }

    @Test
    void aNightThatWantsVerdictsIsReadWhileItsFirstModelsAreStillProved() throws InterruptedException {
        CountDownLatch unread = new CountDownLatch(24);
        try (LocalChecker checker = checker(ENDLESS)) {
            for (long left = unread.getCount(); left > 0; left--) {
                var _ = checker.check(
                        "model",
                        () -> {
                            unread.countDown();
                            return parse(SOUND);
                        },
                        TOO_FEW_STATES.withVerdictsOnly(true));
            }

            assertThat(unread.await(1, TimeUnit.MINUTES)).isTrue();
        }
    }

    @Test
    void aSmallModelDoesNotWaitForItsDeciders() {
        assertThat(check(Models.PUSHER, VERDICTS_ONLY, ENDLESS).status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void failingFastStopsAtTheFirstFindingOfADecider() {
        CheckOptions hasty =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000_000, true, 5_000).withVerdictsOnly(true);

        assertThat(((Result.Stopped) check(LATE, hasty, LATE_RUN, ENDLESS))
                        .counterexample()
                        .property())
                .isEqualTo("press.back");
    }

    @Test
    void theTimeLimitEndsTheDecidersWithWhatTheyHave() {
        Result.Decided result = (Result.Decided) check(SOUND, VERDICTS_ONLY.within(4_000), ALL_BUT_PROPERTIES, ENDLESS);

        assertThat(result.undecided())
                .singleElement()
                .satisfies(open -> assertThat(open.message()).contains("time limit"));
        assertThat(result.deadlock()).isFalse();
    }

    /** The deciders can use 32 of the cores. They never get to their own walks. */
    @Test
    void idleCoresFindTheBugThatStalledDecidersLeaveOpenAndEndTheJob() {
        Decider busy = (_, _) -> {
            while (true) {
                Interruption.poll();
            }
        };
        List<Decider> stalling = List.of(ALL_BUT_PROPERTIES, busy, WalkDecider.FIRST);

        try (LocalChecker checker = new LocalChecker(data, store, 48, 256L << 20, stalling)) {
            Result.Decided result = (Result.Decided) checker.check("model", () -> parse(LATE), VERDICTS_ONLY)
                    .result()
                    .join();

            assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("press.back in Day");
            assertThat(result.undecided()).isEmpty();
            assertThat(Json.write(result)).contains("a random walk");
        }
    }

    @Test
    void aFindingShowsInTheProgressLongBeforeTheResult() {
        try (LocalChecker checker = checker(LATE_RUN, ENDLESS)) {
            Job job = checker.check("model", () -> parse(LATE), VERDICTS_ONLY);
            while (Stream.ofNullable(job.progress().verdicts()).allMatch(known -> known.failed() == 0)) {
                LockSupport.parkNanos(10_000_000);
            }

            assertThat(requireNonNull(job.progress().verdicts()).findings()).containsExactly("press.back in Day");
            assertThat(job.result()).isNotDone();
        }
    }

    @Test
    void aCancelledJobKeepsWhatItHasShown() {
        try (LocalChecker checker = checker(passingTheInvariant(), LATE_RUN, ENDLESS)) {
            Job job = checker.check("model", () -> parse(LATE), VERDICTS_ONLY);
            while (Stream.ofNullable(job.progress().verdicts())
                    .allMatch(known -> known.failed() == 0 || known.passed() == 0)) {
                LockSupport.parkNanos(10_000_000);
            }

            job.cancel();

            Result result = job.result().join();
            assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("press.back in Day");
            assertThat(Json.read(Json.write(result).getBytes(UTF_8), Result.class))
                    .isEqualTo(result);
            assertThat(TextReport.of(result, () -> Models.parse(LATE)))
                    .contains("cancelled", "FAILS: press.back in Day", "Holds: press.single", "press.open");
        }
    }

    @Test
    void aContradictionRetiresTheStoredProofsOfOtherModels() {
        byte[] key = {1};
        List<Boolean> reused = new CopyOnWriteArrayList<>();
        Decider proving = (_, resources) -> {
            reused.add(resources.store().get(key).isPresent());
            assertThat(resources.store().put(key, key)).isTrue();
        };
        var _ = check(SOUND, VERDICTS_ONLY, proving, ALL_BUT_PROPERTIES, BOUND);
        var _ = check(LATE, VERDICTS_ONLY, proving, BOUND, LATE_RUN);
        assertThat(Defects.drain()).isNotEmpty();

        var _ = check(SOUND, VERDICTS_ONLY, proving, ALL_BUT_PROPERTIES, BOUND);

        assertThat(reused).containsExactly(false, true, false);
    }

    @Test
    void theResultSaysWhyTheProofsHaveFailed() {
        Result.Decided result = (Result.Decided) check(SOUND, TOO_FEW_STATES, boundWithMemory(Long.MAX_VALUE / 2));

        assertThat(result.undecided()).allMatch(open -> open.message().contains("the proofs have failed"));
    }

    @Test
    void aLoneModelsDecidersGetAllIdleCores() {
        Decider waitingForCores = (_, resources) -> {
            while (resources.cores().getAsInt() < 2) {
                Interruption.poll();
                LockSupport.parkNanos(1_000_000);
            }
        };

        assertThat(check(SOUND, VERDICTS_ONLY, waitingForCores, ALL_BUT_PROPERTIES, BOUND)
                        .status())
                .isEqualTo(Status.DECIDED);
    }

    @Test
    void aFaultyModelsOtherVerdictsAreAwaitedOnlyForAWhile() {
        DecidingDriver driver = startImpatiently(
                LATE,
                VERDICTS_ONLY,
                (_, _) -> {
                    throw new AssertionError("nothing is to be counted");
                },
                LATE_RUN,
                ENDLESS);
        Result.Decided result = (Result.Decided) driver.result().join();

        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.FOUND);
        assertThat(result.undecided())
                .isNotEmpty()
                .allMatch(open -> open.message().contains("had only 1 s"));
    }

    @Test
    void aFaultyModelThatWasCutOffIsNotAwaitedAgainAndKeepsItsVerdicts() {
        TaskRunner noCounts = (_, _) -> endlessRun(new CompletableFuture<>());
        Result.Decided first = (Result.Decided) start(
                        LATE,
                        VERDICTS_ONLY,
                        Duration.ofSeconds(1),
                        store,
                        noCounts,
                        passingTheInvariant(),
                        LATE_RUN,
                        ENDLESS)
                .result()
                .join();
        Result.Decided again =
                (Result.Decided) start(LATE, VERDICTS_ONLY, Duration.ofDays(1), store, noCounts, LATE_RUN, ENDLESS)
                        .result()
                        .join();

        assertThat(ExitCode.of(again)).isEqualTo(ExitCode.FOUND);
        assertThat(again.undecidedNames()).isEqualTo(first.undecidedNames()).doesNotContain("Day.press.single");
    }

    /** Whether each transition fires in Night takes a whole count, which never ends here. */
    @Test
    void aFindingOfAFocusedCountStandsThoughTheWholeCountThatFollowsIsCutOff() {
        String text = SOUND.replace("up + down == 1", "up == 1").replace("allow never_fires", """
                deny never_fires  initial Day
                module Lamp { place lit = 1  transition blink : lit[1, 2] -> lit }
                configuration Night { instance lamp : Lamp }
                switch dusk : Day -> Night when press.down
                """);
        Decider allButTheInvariant = (board, _) -> {
            board.sawEntered(1);
            board.open().stream()
                    .filter(question -> !(question instanceof Question.InvariantHolds))
                    .filter(board.questions()::isRequired)
                    .forEach(question -> board.pass(question, new Ruling.Passed("by hand")));
        };
        ScriptedRunner counts = new ScriptedRunner(0, ExchangedClaimsTest::judged);
        AtomicInteger tasks = new AtomicInteger();
        TaskRunner onlyOneTask = (task, options) -> {
            TaskRun run = counts.start(task, options);
            counts.answerAll(_ -> tasks.incrementAndGet() == 1);
            return run;
        };

        List<Counterexample> shown = new CopyOnWriteArrayList<>();
        DecidingDriver driver = new DecidingDriver(
                JobLabel.of("model", "job", Duration.ZERO),
                parse(text),
                VERDICTS_ONLY,
                runner(Store.NONE, onlyOneTask, allButTheInvariant),
                Runnable::run,
                (_, news) -> shown.addAll(news.found()),
                Duration.ofSeconds(1));
        driver.start();

        assertThat(driver.result())
                .succeedsWithin(Duration.ofMinutes(1))
                .satisfies(result -> assertThat(Findings.of(result))
                        .extracting(Finding::name)
                        .contains("Day.press.single"));
        assertThat(shown)
                .as("what a cancel or a later driver would have")
                .singleElement()
                .satisfies(path -> assertThat(path.trace()).isNotEmpty());
    }

    private static Decider passingTheInvariant() {
        return (board, _) -> board.pass(new Question.InvariantHolds(0, 0), new Ruling.Passed("by hand"));
    }

    @Test
    void aBugIsToldWhileTheModelsProofsStillWaitBehindThoseOfOthers() {
        CheckOptions hasty =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000_000, true, 5_000).withVerdictsOnly(true);
        Semaphore busyCores = new Semaphore(0);
        try (LocalChecker checker = checker((_, _) -> busyCores.release(), ENDLESS, WalkDecider.FIRST)) {
            checker.check("first", () -> parse(SOUND), VERDICTS_ONLY);
            checker.check("second", () -> parse(LINE.replace("LIMIT", "101")), VERDICTS_ONLY);
            busyCores.acquireUninterruptibly(2);

            assertThat(checker.check("third", () -> parse(LATE), hasty)
                            .result()
                            .join()
                            .status())
                    .isEqualTo(Status.STOPPED);
        }
    }

    @Test
    void aCountBesideSlowDecidersIsNeededOnlyOnceTheyHaveEnded() {
        assertCountIsNeededOnlyOnceTheDecidersHaveEnded(VERDICTS_ONLY);
    }

    @Test
    void underAShortTimeLimitTheDecidersGoBeforeTheCount() {
        assertCountIsNeededOnlyOnceTheDecidersHaveEnded(CheckOptions.DEFAULT.within(30_000));
    }

    private static void assertCountIsNeededOnlyOnceTheDecidersHaveEnded(CheckOptions options) {
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Void> confirmed = new CompletableFuture<>();
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        DecidingDriver driver = startImpatiently(
                SOUND,
                options,
                (_, _) -> {
                    started.complete(null);
                    return endlessRun(confirmed);
                },
                (_, _) -> mayEnd.join());
        started.join();

        assertThat(confirmed).failsWithin(Duration.ofMillis(500));
        mayEnd.complete(null);
        assertThat(confirmed).succeedsWithin(Duration.ofMinutes(1));
        driver.cancel();
    }

    @Test
    void aCheckThatFailsFastNeedsItsDecidersThoughItsCountHasHadNoCore() {
        CompletableFuture<Void> confirmed = new CompletableFuture<>();
        TaskRunner runner = new TaskRunner() {
            @Override
            public TaskRun start(byte[] task, CheckOptions options) {
                return endlessRun(new CompletableFuture<>());
            }

            @Override
            public boolean hasDeciders() {
                return true;
            }

            @Override
            public TaskRun decide(ParsedModel model, CheckOptions options) {
                return endlessRun(confirmed);
            }
        };
        LocalJob job = new LocalJob(
                "model",
                "job",
                Duration.ZERO,
                Duration.ZERO,
                () -> parse(LATE),
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, 1_000_000, true, 5_000));
        job.begin(runner, Runnable::run);

        assertThat(confirmed).succeedsWithin(Duration.ofMinutes(1));
        job.cancel();
    }

    @Test
    void theDecidersBesideACountHaveOnlyATrialUnlessTheLineIsInMilliseconds() {
        CompletableFuture<Boolean> inTenths = isTrialBesideCount(SOUND);
        CompletableFuture<Boolean> inMilliseconds = isTrialBesideCount(SOUND.replace("[50, 60]", "[5003, 6007]"));

        assertThat(inTenths).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
        assertThat(inMilliseconds).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(false);
    }

    private static CompletableFuture<Boolean> isTrialBesideCount(String text) {
        CompletableFuture<Boolean> trial = new CompletableFuture<>();
        LocalJob job =
                new LocalJob("model", "job", Duration.ZERO, Duration.ZERO, () -> parse(text), CheckOptions.DEFAULT);
        job.begin(
                new TaskRunner() {
                    @Override
                    public TaskRun start(byte[] task, CheckOptions options) {
                        return endlessRun(new CompletableFuture<>());
                    }

                    @Override
                    public boolean hasDeciders() {
                        return true;
                    }

                    @Override
                    public TaskRun decide(ParsedModel model, CheckOptions options) {
                        trial.complete(false);
                        return endlessRun(new CompletableFuture<>());
                    }

                    @Override
                    public TaskRun tryDeciding(ParsedModel model, CheckOptions options) {
                        trial.complete(true);
                        return endlessRun(new CompletableFuture<>());
                    }
                },
                Runnable::run);
        return trial.whenComplete((_, _) -> job.cancel());
    }

    private static TaskRun endlessRun(CompletableFuture<Void> confirmed) {
        return new TaskRun() {
            private final CompletableFuture<Answer> answer = new CompletableFuture<>();

            @Override
            public CompletableFuture<Answer> answer() {
                return answer;
            }

            @Override
            public void confirm() {
                confirmed.complete(null);
            }

            @Override
            public void cancel() {}
        };
    }

    /** Starts a check with a patience of 1 s. */
    private static DecidingDriver startImpatiently(
            String text, CheckOptions asked, TaskRunner counts, Decider... inOrder) {
        return start(text, asked, Duration.ofSeconds(1), Store.NONE, counts, inOrder);
    }

    private static DecidingDriver start(
            String text, CheckOptions asked, Duration patience, Store kept, TaskRunner counts, Decider... inOrder) {
        DecidingDriver driver = new DecidingDriver(
                JobLabel.of("model", "job", Duration.ZERO),
                parse(text),
                asked,
                runner(kept, counts, inOrder),
                Runnable::run,
                VerdictLog.NONE,
                patience);
        driver.start();
        return driver;
    }

    static TaskRunner runner(Store kept, TaskRunner counts, Decider... inOrder) {
        Deciders deciders = new Deciders(List.of(inOrder), kept, new MemoryPool(1));
        return new TaskRunner() {
            @Override
            public TaskRun start(byte[] task, CheckOptions options) {
                return counts.start(task, options);
            }

            @Override
            public boolean hasDeciders() {
                return true;
            }

            @Override
            public TaskRun decide(ParsedModel model, CheckOptions options) {
                return deciders.start(
                        ModelBytes.of(model),
                        options,
                        List.of(new Assignment.Member(LocalExplorer.SELF, 1)),
                        ThreadPools.SHARED);
            }

            @Override
            public CompletableFuture<Optional<Answer>> storedDecisions(ParsedModel model, CheckOptions options) {
                return CompletableFuture.completedFuture(deciders.stored(model, options));
            }

            @Override
            public CompletableFuture<Boolean> knowsOfContradictions() {
                return CompletableFuture.completedFuture(deciders.knowOfContradictions());
            }

            @Override
            public CompletableFuture<Void> noteContradiction(ParsedModel model, Decisions runs) {
                return CompletableFuture.runAsync(() -> deciders.noteContradiction(model, runs), Runnable::run);
            }

            @Override
            public CompletableFuture<Void> rememberCutOff(ParsedModel model, Decisions known) {
                return CompletableFuture.runAsync(() -> deciders.rememberCutOff(model, known), Runnable::run);
            }

            @Override
            public CompletableFuture<Optional<Decisions>> earlierCutOff(ParsedModel model) {
                return CompletableFuture.completedFuture(deciders.earlierCutOff(model));
            }
        };
    }

    private Result check(String text, CheckOptions options, Decider... deciders) {
        try (LocalChecker checker = checker(deciders)) {
            return checker.check("model", () -> parse(text), options).result().join();
        }
    }

    private LocalChecker checker(Decider... deciders) {
        return new LocalChecker(data, store, 2, 256L << 20, List.of(deciders));
    }

    static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }
}
