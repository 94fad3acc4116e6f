package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.reachline.platform.failure.NoVerdictException;

class ComposingBudgetTest {
    @Test
    void aForcedCompositionEndsAfterTwoMinutesUnlessItIsAheadOfExploration() {
        assertThatCode(() -> ComposingBudget.requireHeadway(120_000, 1_000)).doesNotThrowAnyException();
        assertThatCode(() -> ComposingBudget.requireHeadway(122_000, 1_000))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("122 s");
        assertThatCode(() -> ComposingBudget.requireHeadway(3_600_000, 60_000_000_000L))
                .doesNotThrowAnyException();
    }
}
