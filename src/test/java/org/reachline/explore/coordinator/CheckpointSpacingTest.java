package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class CheckpointSpacingTest {
    private static final long SECOND = 1_000_000_000;

    private boolean afterFault;
    private boolean alone;

    @Test
    void cheapCheckpointsOfAGroupStayClose() {
        assertThat(savedSeconds(true, 12, _ -> SECOND / 10)).containsExactly(4L, 6L, 8L, 10L, 12L);
    }

    @Test
    void largeCheckpointsRiskAtMostHalfOfTheWork() {
        assertThat(savedSeconds(true, 200, age -> age / 25)).containsExactly(4L, 8L, 12L, 24L, 48L, 96L, 192L);
    }

    @Test
    void thoseOfOneNodeRiskAtMostTwoThirds() {
        assertThat(savedSeconds(false, 200, age -> age / 25)).containsExactly(4L, 8L, 24L, 72L);
    }

    @Test
    void afterAFaultTheyBeginAtOnceAndRiskHalfOfTheNewWorkWhateverTheyCost() {
        afterFault = true;

        assertThat(savedSeconds(false, 100, _ -> 10 * SECOND)).containsExactly(1L, 2L, 4L, 8L, 16L, 32L, 64L);
    }

    @Test
    void slowCheckpointsOfASearchThatIsAloneRiskAtMostTwoThirds() {
        alone = true;
        assertThat(savedSeconds(false, 100, _ -> SECOND)).containsExactly(4L, 12L, 36L, 96L);
    }

    @Test
    void afterARepairTheTimeBeforeTheFaultCountsTowardsTheNext() {
        CheckpointSpacing spacing = new CheckpointSpacing(() -> 4 * SECOND, () -> true, 0);
        spacing.recordRepaired(4 * SECOND, SECOND, 12 * SECOND, 0);

        assertThat(spacing.isDue(false, true, 7 * SECOND)).isFalse();
        assertThat(spacing.isDue(false, true, 8 * SECOND)).isTrue();
    }

    @Test
    void aRepairThatHadToFireManyStepsAgainIsFollowedByACheckpoint() {
        CheckpointSpacing spacing = new CheckpointSpacing(() -> 4 * SECOND, () -> true, 0);
        spacing.recordRepaired(2 * SECOND, 9 * SECOND, SECOND, 0);

        assertThat(spacing.isDue(false, true, 0)).isTrue();
    }

    @Test
    void aRepairWhoseLoadTookLongIsFollowedByACheckpoint() {
        CheckpointSpacing spacing = new CheckpointSpacing(() -> 4 * SECOND, () -> true, 0);
        spacing.recordRepaired(12 * SECOND, 4 * SECOND, SECOND, 0);

        assertThat(spacing.isDue(false, true, 0)).isTrue();
    }

    @Test
    void oneCheckpointThatAPauseHeldUpDoesNotPutOffTheNext() {
        CheckpointSpacing spacing = new CheckpointSpacing(() -> 4 * SECOND, () -> true, 0);
        spacing.recordRepaired(SECOND, 0, 0, 0);
        spacing.recordSaved(12 * SECOND, 0);

        assertThat(spacing.isDue(false, true, 15 * SECOND)).isTrue();
    }

    @Test
    void afterARollbackTheyStayCloseHoweverLongItTook() {
        CheckpointSpacing spacing = new CheckpointSpacing(() -> 4 * SECOND, () -> true, 0);
        spacing.recordRolledBack(10 * SECOND);
        assertThat(spacing.isDue(false, true, 12 * SECOND)).isTrue();

        spacing.recordSaved(SECOND / 2, 12 * SECOND);
        spacing.recordSaved(SECOND / 2, 20 * SECOND);

        assertThat(spacing.isDue(false, true, 23 * SECOND)).isFalse();
        assertThat(spacing.isDue(false, true, 24 * SECOND)).isTrue();
    }

    private List<Long> savedSeconds(boolean spread, int lastSecond, LongUnaryOperator costAtAge) {
        CheckpointSpacing spacing = new CheckpointSpacing(() -> 4 * SECOND, () -> afterFault, 0);
        List<Long> saved = new ArrayList<>();
        for (long now = 0; now <= lastSecond * SECOND; now += SECOND) {
            if (spacing.isDue(alone, spread, now)) {
                spacing.recordSaved(costAtAge.applyAsLong(now), now);
                saved.add(now / SECOND);
            }
        }
        return saved;
    }
}
