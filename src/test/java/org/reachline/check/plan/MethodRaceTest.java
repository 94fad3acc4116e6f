package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Answer;
import org.reachline.check.FakeExploration;
import org.reachline.check.Source;
import org.reachline.compose.Budget;
import org.reachline.compose.ComponentUse;
import org.reachline.task.NoVerdictException;
import org.reachline.task.NoVerdictException.Reason;
import org.reachline.task.Outcome;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class MethodRaceTest {
    private static final Outcome OUTCOME = PlainExplorer.explore(Models.parse(Models.PUSHER));
    private static final Answer COMPOSED = new Answer(OUTCOME, Source.COMPOSED, List.of());

    private final FakeExploration exploration = new FakeExploration(1);
    private final PlannedRun run = new PlannedRun(List.of(), _ -> exploration);
    private final MethodRace race = new MethodRace(
            run, new MethodPolicy(true, Optional.empty()), Duration.ofSeconds(1)::toNanos, Long.MAX_VALUE);

    @Test
    void aCompositionThatIsFarAheadAnswersWithNoExploration() {
        assertThat(race.decide(budget -> pollThenAnswer(budget, Long.MAX_VALUE)))
                .isEqualTo(COMPOSED);
        assertThat(run.exploring()).isFalse();
    }

    @Test
    void anExplorationThatAnswersEndsTheComposition() {
        exploration.outcome().complete(OUTCOME);
        ComponentUse space = new ComponentUse("cyl", true);

        Answer answer = race.decide(budget -> {
            budget.used(space);
            return pollThenAnswer(budget, 0);
        });

        assertThat(answer.source()).isEqualTo(Source.EXPLORED);
        assertThat(answer.components()).containsExactly(space);
        assertThat(answer.outcome().work().componentsBuilt()).isEqualTo(1);
    }

    @Test
    void aCompositionThatBreaksLeavesTheAnswerToExploration() {
        exploration.outcome().complete(OUTCOME);
        assertThat(race.decide(_ -> {
                            throw new StackOverflowError();
                        })
                        .source())
                .isEqualTo(Source.EXPLORED);
    }

    @ParameterizedTest
    @EnumSource(names = {"OUT_OF_MEMORY", "DISK_FULL", "OVER_BUDGET"})
    void compositionMayStillAnswerWhatExplorationHasNoRoomFor(Reason reason) {
        exploration.outcome().completeExceptionally(new NoVerdictException(reason, "full"));
        assertThat(race.decide(budget -> pollThenAnswer(budget, 0))).isEqualTo(COMPOSED);
    }

    @Test
    void anUnboundedTaskFailsAtOnce() {
        exploration.outcome().completeExceptionally(new NoVerdictException(Reason.UNBOUNDED, "grows"));
        assertThatThrownBy(() -> race.decide(budget -> pollThenAnswer(budget, 0)))
                .hasRootCauseMessage("grows");
    }

    @Test
    void anExplorationThatHitsALimitAlsoSaysWhyCompositionGaveUp() {
        exploration.outcome().completeExceptionally(new NoVerdictException(Reason.STATE_LIMIT, "too many"));

        assertThatThrownBy(() -> race.decide(_ -> {
                    throw new NoVerdictException(Reason.OVER_BUDGET, "a place grows");
                }))
                .hasMessage("too many; a place grows");
    }

    private static Answer pollThenAnswer(Budget budget, long statesKnown) {
        budget.poll(statesKnown);
        return COMPOSED;
    }
}
