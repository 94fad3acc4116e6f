package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.check.FakeExploration;
import org.reachline.platform.failure.NoVerdictException;

final class CompositionAloneTest {
    private final CompositionAlone minuteAPoll = new CompositionAlone(
            new PlannedRun(List.of(), _ -> new FakeExploration(1)), Duration.ofMinutes(1)::toNanos, Long.MAX_VALUE);

    @Test
    void aCompositionThatFindsFewStatesEndsAfterTwoMinutes() {
        minuteAPoll.poll(1_000);
        minuteAPoll.poll(1_000);

        assertThatThrownBy(() -> minuteAPoll.poll(1_000))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("180 s");
    }

    @Test
    void aCompositionThatIsAheadOfExplorationGoesOn() {
        for (int minute = 1; minute <= 60; minute++) {
            long states = minute * 1_000_000_000L;
            assertThatCode(() -> minuteAPoll.poll(states)).doesNotThrowAnyException();
        }
    }
}
