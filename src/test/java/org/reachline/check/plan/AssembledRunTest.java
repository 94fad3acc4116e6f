package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;

/** Revisions that arrive together, and differ in their properties alone. */
final class AssembledRunTest {
    private static final String LIVE = "property works : live a.start\n";
    private static final String QUICK = "property quick : a.busy leads to a.idle within 4\n";
    private static final String HOME = "property home : AG EF a.idle\n";

    private final ScriptedRunner engine = new ScriptedRunner(0, StoredVerdictsTest::judged);
    private final SharingRunner shared = new SharingRunner(engine);
    private final Queue<Runnable> reviews = new ArrayDeque<>();

    @ParameterizedTest
    @ValueSource(strings = {"", LIVE, LIVE + "property quick : a.busy leads to a.idle within 9"})
    void aDeletedPropertyOrALooserBoundTakesNoRun(String properties) {
        start(LIVE + QUICK);
        TaskRun child = start(properties);
        engine.answerAll(_ -> true);
        assertThat(claimsOf(engine.answered())).containsExactly(2);
        assertThat(child.answer().resultNow().source()).isEqualTo(Source.STORED);
    }

    @Test
    void anAddedPropertyIsJudgedAloneAndIsNeededOnlyOnceTheStatesAreKnown() {
        start(LIVE + QUICK);
        TaskRun child = start(LIVE + QUICK + HOME);
        child.confirm();
        assertThat(claimsOf(engine.ready(run -> !run.confirmed().get()))).containsExactly(1);
        engine.answerAll(run -> run.confirmed().get());
        assertThat(claimsOf(engine.answered())).containsExactly(2, 1);
        assertThat(child.answer().resultNow().source()).isEqualTo(Source.EXPLORED);
    }

    @Test
    void aBoundThatFailsGetsItsTraceFromARunOfItsOwn() {
        start(LIVE + QUICK);
        TaskRun child = start(LIVE + "property quick : a.busy leads to a.idle within 3");
        engine.answerAll(_ -> true);
        assertThat(claimsOf(engine.answered())).containsExactly(2, 1);
        assertThat(child.answer().resultNow().outcome().verdicts())
                .filteredOn(verdict -> verdict.trace() != null)
                .hasSize(1);
    }

    @Test
    void theFailureOfABorrowedRunIsNotTheBorrowers() {
        start(LIVE + QUICK);
        TaskRun child = start(LIVE);
        engine.ready(_ -> true).getFirst().answer().completeExceptionally(MemoryAccount.full());
        engine.answerAll(_ -> true);
        assertThat(claimsOf(engine.answered())).containsExactly(1);
        assertThat(child.answer()).isCompleted();
    }

    @Test
    void aRunThatHangsOnAnotherPropertyIsWaitedForOnlyAWhileAfterItsCount() {
        AtomicReference<Optional<Answer>> soFar = new AtomicReference<>(Optional.empty());
        SharingRunner showing = new SharingRunner((task, options) -> new Showing(engine.start(task, options), soFar));
        TaskRun parent = start(task(LIVE + QUICK), showing);
        TaskRun child = start(task(LIVE), showing);
        parent.cancel();
        review(30);
        Outcome counts = PlainExplorer.explore(task("")).withVerdicts(Collections.nCopies(2, Verdict.UNDECIDED));
        soFar.set(Optional.of(new Answer(counts, Source.EXPLORED, List.of())));
        assertThat(child.interim().orElseThrow().outcome().verdicts()).containsExactly(Verdict.UNDECIDED);
        review(31);
        assertThat(claimsOf(engine.ready(_ -> true))).containsExactly(2);
        review(1);
        engine.answerAll(run -> run.task().claims().size() == 1);
        assertThat(child.answer()).isCompleted();
        assertThat(engine.ready(_ -> true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"9, 0", "40, 1", "200, 5"})
    void anotherRunIsWaitedForAtMostATwentiethOfTheTimeLimit(int limitSeconds, int reviewsOfTwoSeconds) {
        start(LIVE + QUICK);
        CheckOptions limited = new CheckOptions(
                true,
                CheckOptions.Method.AUTO,
                0,
                CheckOptions.DEFAULT.maxStates(),
                false,
                5_000,
                limitSeconds * 1_000L,
                false);
        TaskRun child = start(task(LIVE), shared, limited);
        child.confirm();

        review(reviewsOfTwoSeconds);
        engine.answerAll(
                run -> run.task().claims().size() == 1 && run.confirmed().get());

        assertThat(child.answer()).isCompleted();
    }

    @Test
    void theStatesAreNotCountedAgainIfTheBorrowedRunHasShownAllThatIsAsked() {
        AtomicReference<Optional<Answer>> soFar = new AtomicReference<>(Optional.empty());
        SharingRunner showing = new SharingRunner((task, options) -> new Showing(engine.start(task, options), soFar));
        start(task(LIVE), showing);
        TaskRun child = start(task(""), showing);
        Outcome counts = PlainExplorer.explore(task(""));
        Outcome judging =
                new Outcome(true, counts.shares(), counts.witnesses(), counts.work(), List.of(Verdict.UNDECIDED), true);
        soFar.set(Optional.of(new Answer(judging, Source.EXPLORED, List.of())));

        review(6);

        assertThat(child.answer().resultNow().outcome().shares()).isEqualTo(counts.shares());
        assertThat(claimsOf(engine.ready(_ -> true))).containsExactly(1);
    }

    @Test
    void tasksWithOverlappingClaimsAndBoundsGetRightVerdictsThoughOthersAreCancelled() {
        int asked = 0;
        for (long seed = 0; seed < Integer.getInteger("reachline.seeds", 25); seed++) {
            Task base = RandomClaims.task(seed);
            Random random = new Random(seed);
            List<Task> tasks = Stream.generate(() -> StoredVerdictsTest.edited(base, random))
                    .limit(4)
                    .toList();
            List<TaskRun> runs = tasks.stream().map(task -> start(task, shared)).toList();
            int cancelled = random.nextInt(runs.size());
            runs.get(cancelled).cancel();
            engine.answerAll(_ -> true);
            for (int index = 0; index < runs.size(); index++) {
                if (index != cancelled) {
                    Task task = tasks.get(index);
                    Outcome outcome = runs.get(index).answer().resultNow().outcome();
                    PlainVerdicts.assertRight(
                            task,
                            CanonicalTask.withClaimsApart(task).restore(outcome).verdicts());
                    asked += task.claims().size();
                }
            }
        }
        assertThat(claimsOf(engine.answered()).stream().mapToInt(count -> count).sum())
                .isLessThan(asked * 2 / 3);
    }

    private record Showing(TaskRun run, AtomicReference<Optional<Answer>> soFar) implements TaskRun {
        @Override
        public CompletableFuture<Answer> answer() {
            return run.answer();
        }

        @Override
        public Progress progress() {
            return run.progress();
        }

        @Override
        public Optional<Answer> interim() {
            return requireNonNull(soFar.get());
        }

        @Override
        public void cancel() {
            run.cancel();
        }
    }

    private void review(int times) {
        for (int time = 0; time < times; time++) {
            reviews.remove().run();
        }
    }

    private TaskRun start(String properties) {
        return start(task(properties), shared);
    }

    private TaskRun start(Task task, SharingRunner runs) {
        return start(task, runs, CheckOptions.DEFAULT);
    }

    private TaskRun start(Task task, SharingRunner runs, CheckOptions options) {
        byte[] bytes = CanonicalTask.withClaimsApart(task).bytes();
        return new AssembledRun(runs::join, Runnable::run, reviews::add)
                .begin(() -> Remainder.allOf(bytes), () -> SplitTask.of(bytes, options, List.of()));
    }

    private static Task task(String properties) {
        return StoredVerdictsTest.task(properties);
    }

    private static List<Integer> claimsOf(List<ScriptedRunner.Run> runs) {
        return runs.stream().map(run -> run.task().claims().size()).toList();
    }
}
