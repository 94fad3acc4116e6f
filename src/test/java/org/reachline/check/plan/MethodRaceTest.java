package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.explore.Assignment.Member;
import org.reachline.explore.Exploration;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Progress.Phase;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.failure.NoVerdictException.Reason;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class MethodRaceTest {
    private static final Outcome OUTCOME = PlainExplorer.explore(Models.parse(Models.PUSHER));
    private static final Answer COMPOSED = new Answer(OUTCOME, Source.COMPOSED, List.of());

    private final SteeredExploration exploration = new SteeredExploration();
    private final PlannedRun run = new PlannedRun(nodes(1), members -> {
        exploration.starts++;
        exploration.resize(members);
        return exploration;
    });
    private @Nullable MethodRace race;
    private boolean memoryIsShort;

    @Test
    void aCompositionThatIsFarAheadAnswersWithNoExploration() {
        assertThat(decide(budget -> pollThenAnswer(budget, Long.MAX_VALUE))).isEqualTo(COMPOSED);
        assertThat(run.exploring()).isFalse();
    }

    @Test
    void aCompositionWithAllStatesMayJudgeForFarLongerThanItCounted() {
        exploration.progress = new Progress(10_000_000, 10, Phase.SEARCHING, 10_000, 1, 0);
        Answer answer = decide(budget -> {
            budget.allStatesKnown();
            try {
                for (int poll = 0; poll < 300; poll++) {
                    budget.poll(12_000_000_000L);
                }
            } finally {
                exploration.outcome().complete(OUTCOME);
            }
            return COMPOSED;
        });
        assertThat(answer).isEqualTo(COMPOSED);
    }

    @Test
    void anExplorationThatAnswersEndsTheComposition() {
        exploration.outcome().complete(OUTCOME);
        ComponentUse space = new ComponentUse("cyl", true);

        Answer answer = decide(budget -> {
            budget.used(space);
            return pollThenAnswer(budget, 0);
        });

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(answer.components()).containsExactly(space);
        assertThat(answer.outcome().work().componentsBuilt()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCompositionThatLacksMemoryForItsPathsAnswersOnlyIfExplorationFails(boolean fails) {
        Witness untraced = Witness.untraced(new Goal(Goal.Kind.DEADLOCK, 0, 0), Witness.Path.NOT_FOUND);
        Outcome outcome = new Outcome(true, OUTCOME.shares(), List.of(untraced), OUTCOME.work());

        Answer answer = decide(budget -> {
            budget.lacksMemoryForPaths();
            if (fails) {
                exploration.outcome().completeExceptionally(MemoryAccount.full());
            } else {
                exploration.outcome().complete(OUTCOME);
            }
            return new Answer(outcome, Source.COMPOSED, List.of());
        });

        assertThat(answer.source()).isEqualTo(fails ? Source.COMPOSED : Source.EXPLORED);
    }

    @Test
    void aCompositionThatBreaksLeavesTheAnswerToExploration() {
        exploration.outcome().complete(OUTCOME);
        assertThat(decide(_ -> {
                            throw new StackOverflowError();
                        })
                        .source())
                .isEqualTo(Source.EXPLORED);
    }

    @ParameterizedTest
    @EnumSource(names = {"STATE_LIMIT", "OUT_OF_MEMORY", "DISK_FULL", "OVER_BUDGET"})
    void compositionMayStillAnswerWhatExplorationHasNoRoomFor(Reason reason) {
        exploration.outcome().completeExceptionally(new NoVerdictException(reason, "full"));
        assertThat(decide(budget -> pollThenAnswer(budget, 0))).isEqualTo(COMPOSED);
    }

    @Test
    void anUnboundedTaskFailsAtOnce() {
        exploration.outcome().completeExceptionally(new NoVerdictException(Reason.UNBOUNDED, "grows"));
        assertThatThrownBy(() -> decide(budget -> pollThenAnswer(budget, 0))).hasRootCauseMessage("grows");
    }

    @Test
    void anExplorationThatHitsALimitAlsoSaysWhyCompositionGaveUp() {
        exploration.outcome().completeExceptionally(new NoVerdictException(Reason.STATE_LIMIT, "too many"));

        assertThatThrownBy(() -> decide(_ -> {
                    throw new NoVerdictException(Reason.OVER_BUDGET, "a place grows");
                }))
                .hasMessage("too many; a place grows");
    }

    @Test
    void aCompositionThatTakesTheLeadPausesTheSearchAndGivesBackTheGroup() {
        run.resize(nodes(8));
        OwnerTime time = new OwnerTime(7_000, 2_000, 500);
        exploration.progress = new Progress(1_000, 10, Phase.SEARCHING, 90_000, 50, 0, time);

        decide(budget -> {
            budget.poll(0);
            assertThat(exploration.threads).containsExactly(0, 1, 1, 1, 1, 1, 1, 1);
            assertThat(exploration.paused).isFalse();
            assertThat(run.progress()).isEqualTo(new Progress(1_000, 10, Phase.SEARCHING, 92_000, 50, 0, time));

            budget.poll(1_000_000_000_000L);
            assertThat(exploration.paused).isTrue();
            assertThat(run.progress()).isEqualTo(new Progress(1_000, 10, Phase.COMPOSING, 94_000, 1, 0, time));
            return COMPOSED;
        });

        assertThat(run.progress().cpuMillis()).isEqualTo(94_000);
    }

    @Test
    void aSearchSharesNoCoreOfAGroupAndGetsAllOnceCompositionGivesUp() {
        exploration.progress = new Progress(1_000, 10, Phase.SEARCHING, 90_000, 50, 0);

        Answer answer = decide(budget -> {
            budget.poll(0);
            run.resize(nodes(3));
            assertThat(exploration.threads).containsExactly(0, 1, 1);
            run.resize(nodes(1));
            assertThat(exploration.threads).containsExactly(1);
            run.resize(nodes(3));
            exploration.outcome().complete(OUTCOME);
            throw new NoVerdictException(Reason.OVER_BUDGET, "too wide");
        });

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(exploration.threads).containsExactly(1, 1, 1);
        assertThat(exploration.starts).isEqualTo(1);
    }

    @Test
    void aLosingCompositionRestsAndGoesOnIfTheSearchLasts() {
        assertThat(startsOfALosingComposition()).isEqualTo(1);
    }

    @Test
    void aLosingCompositionGivesUpScarceMemoryAndStartsAgainIfTheSearchLasts() {
        memoryIsShort = true;
        assertThat(startsOfALosingComposition()).isEqualTo(3);
    }

    /** The composition needs 20 s. Each time that the search gets all cores, it goes on to take 150 times as long as all composing. */
    private int startsOfALosingComposition() {
        run.resize(nodes(3));
        exploration.whenResized = () -> {
            if (exploration.threads.equals(List.of(1, 1, 1))) {
                exploration.progress = new Progress(1, 1, Phase.SEARCHING, 150 * run.composedMillis(), 1, 0);
            }
        };
        AtomicInteger starts = new AtomicInteger();
        Answer answer = decide(budget -> {
            starts.incrementAndGet();
            for (int poll = 0; poll < 10; poll++) {
                budget.poll(0);
            }
            return COMPOSED;
        });
        assertThat(answer).isEqualTo(COMPOSED);
        assertThat(exploration.starts).isEqualTo(1);
        return starts.get();
    }

    @Test
    void aLineThatWasSearchedIsNotComposedAndAsksForItsCoresAtOnce() {
        exploration.progress = new Progress(10, 1, Phase.SEARCHING, 100, 1, 0);
        exploration.outcome().complete(OUTCOME);

        Answer answer = decide(Optional.of(new Forecast(false, 50_000, 40)), _ -> {
            throw new AssertionError("composed");
        });

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(run.progress().usefulCores()).isEqualTo(40);
    }

    @Test
    void aLineThatWasSearchedIsComposedOnceItTakesFarLongerOrIsOutOfRoom() {
        Optional<Forecast> forecast = Optional.of(new Forecast(false, 1_000, 40));
        exploration.progress = new Progress(10, 1, Phase.SEARCHING, 100_000, 1, 0);
        assertThat(decide(forecast, _ -> COMPOSED)).isEqualTo(COMPOSED);
        assertThat(run.progress().usefulCores()).isEqualTo(1);

        exploration.progress = Progress.NONE;
        exploration.outcome().completeExceptionally(new NoVerdictException(Reason.OUT_OF_MEMORY, "full"));
        assertThat(decide(forecast, budget -> pollThenAnswer(budget, 0))).isEqualTo(COMPOSED);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSearchThatReportsNothingHoldsNoCompositionBackEvenOnOneCore(long forecastMillis) {
        Answer answer =
                decide(Optional.of(new Forecast(false, forecastMillis, 1)), budget -> pollThenAnswer(budget, 0));

        assertThat(answer).isEqualTo(COMPOSED);
    }

    @Test
    void aLineThatWasSearchedIsComposedOnceItHasMoreStatesThanASearchMay() {
        exploration.outcome().completeExceptionally(new NoVerdictException(Reason.STATE_LIMIT, "too many"));

        assertThat(decide(Optional.of(new Forecast(false, 50_000, 40)), budget -> pollThenAnswer(budget, 0)))
                .isEqualTo(COMPOSED);
        assertThat(run.outOfRoom()).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCompositionThatLackedMemoryGetsThatOfASearchThatIsOnDiskOrHasFailed(boolean onDisk) {
        exploration.onDisk = onDisk;
        run.explore();
        AtomicInteger trials = new AtomicInteger();

        Answer answer = decide(budget -> {
            if (trials.incrementAndGet() > 1) {
                assertThat(exploration.returned).isNotDone();
                return pollThenAnswer(budget, Long.MAX_VALUE);
            }
            if (!onDisk) {
                exploration.outcome().completeExceptionally(MemoryAccount.full());
            }
            throw MemoryAccount.full();
        });

        assertThat(answer).isEqualTo(COMPOSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSearchGetsItsMemoryBackFromACompositionThatFailsAgainOrIsSlow(boolean slow) {
        exploration.onDisk = true;
        run.explore();
        AtomicInteger trials = new AtomicInteger();

        Answer answer = decide(budget -> {
            trials.incrementAndGet();
            while (slow && trials.get() > 1) {
                budget.poll(0);
            }
            throw MemoryAccount.full();
        });

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(trials).hasValue(2);
    }

    @Test
    void aGroupThatOutrunsAFarCheaperCompositionTeachesToCompose() {
        exploration.progress = new Progress(10, 1, Phase.SEARCHING, 100_000, 1, 0);
        run.explore();

        decide(budget -> {
            exploration.outcome().complete(OUTCOME);
            budget.allStatesKnown();
            return pollThenAnswer(budget, 10);
        });

        assertThat(requireNonNull(race).forecast()).isEqualTo(new Forecast(true, 2_000, 1));
    }

    @Test
    void aLackOfMemoryIsReportedAsSoonAsCompositionPromisesNothing() {
        NoVerdictException full = new NoVerdictException(Reason.OUT_OF_MEMORY, "full");
        run.explore().outcome().completeExceptionally(full);
        List<Boolean> reported = new ArrayList<>();

        assertThatThrownBy(() -> decide(budget -> {
                    while (true) {
                        budget.poll(1_300_000_000);
                        reported.add(run.outOfRoom().isDone());
                    }
                }))
                .hasRootCauseMessage("full");

        // A typical search finds these states in 65 s. Composition promises something for a tenth of that, which is
        // three polls, and goes on until it is no longer 3 times as fast, which takes seven more.
        assertThat(reported).containsExactly(false, false, false, true, true, true, true, true, true, true);
        assertThat(run.outOfRoom()).isCompletedWithValue(full);
    }

    @Test
    void aForcedCompositionThatFindsFewStatesEndsAfterTwoMinutes() {
        assertThatThrownBy(() -> composeAloneForThreeMinutes(10))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("122 s");
    }

    @Test
    void aForcedCompositionThatIsAheadOfExplorationGoesOn() {
        assertThat(composeAloneForThreeMinutes(33_000_000)).isEqualTo(COMPOSED);
    }

    private Answer composeAloneForThreeMinutes(long statesPerPoll) {
        Function<Budget, Answer> compose = budget -> {
            for (int poll = 1; poll <= 90; poll++) {
                budget.poll(poll * statesPerPoll);
            }
            return COMPOSED;
        };
        return new MethodRace(
                        run,
                        new MethodPolicy(true, false, Optional.empty()),
                        _ -> new SteppedComposition(run, compose).neverPaused(),
                        () -> false)
                .composeAlone();
    }

    private Answer decide(Function<Budget, Answer> compose) {
        return decide(Optional.empty(), compose);
    }

    private Answer decide(Optional<Forecast> forecast, Function<Budget, Answer> compose) {
        race = new MethodRace(
                run,
                new MethodPolicy(true, false, forecast),
                _ -> new SteppedComposition(run, compose),
                () -> memoryIsShort);
        return race.decide();
    }

    private static List<Member> nodes(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Member(new Peer("node" + index, "host", index, "machine"), 1))
                .toList();
    }

    private static Answer pollThenAnswer(Budget budget, long statesKnown) {
        budget.poll(statesKnown);
        return COMPOSED;
    }

    /** Notes what it was last told, and shows the progress that a test gives it. */
    private static final class SteeredExploration implements Exploration {
        private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        private Progress progress = Progress.NONE;
        private List<Integer> threads = List.of();
        private boolean paused;
        private int starts;
        private Runnable whenResized = () -> {};
        private boolean onDisk;
        private CompletableFuture<Void> returned = new CompletableFuture<>();

        /** A search on disk lends its memory at once, and answers as soon as it has it back. */
        @Override
        public CompletableFuture<Void> borrowMemory(CompletableFuture<Void> whenReturned) {
            returned = whenReturned;
            var _ = returned.thenRun(() -> outcome.complete(OUTCOME));
            return onDisk ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<Outcome> outcome() {
            return outcome;
        }

        @Override
        public Progress progress() {
            return progress;
        }

        @Override
        public void resize(List<Member> members) {
            threads = members.stream().map(Member::threads).toList();
            whenResized.run();
        }

        @Override
        public void pause(boolean pause) {
            paused = pause;
        }

        @Override
        public void suspend() {
            throw new AssertionError("the planner suspends nothing");
        }

        @Override
        public void cancel() {
            outcome.completeExceptionally(Failures.cancelled());
        }
    }
}
