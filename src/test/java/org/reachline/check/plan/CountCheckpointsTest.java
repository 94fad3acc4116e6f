package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.reachline.compose.SavedCount;
import org.reachline.explore.InterruptedAttemptException;

class CountCheckpointsTest {
    private static final SavedCount COUNT =
            new SavedCount(new SavedCount.Order(0, false), 1, false, Map.of(), Map.of(), null, Map.of(), List.of());

    private final List<SavedCount> stored = new ArrayList<>();
    private final List<Runnable> background = new ArrayList<>();
    private final CountCheckpoints checkpoints =
            new CountCheckpoints(Optional.empty(), false, stored::add, background::add);

    @Test
    void aCountThatIsSlowToCopyIsSavedLessOften() {
        checkpoints.poll(14_000, false);
        assertThat(checkpoints.isDue()).isFalse();
        checkpoints.poll(15_000, false);
        assertThat(checkpoints.isDue()).isTrue();

        checkpoints.save(() -> Optional.of(COUNT), List.of(15_000L, 17_000L).iterator()::next);

        assertThat(background).hasSize(1);
        background.getFirst().run();
        checkpoints.poll(46_000, false);
        assertThat(checkpoints.isDue()).isFalse();
        checkpoints.poll(47_000, false);
        assertThat(checkpoints.isDue()).isTrue();
    }

    @Test
    void aCompositionThatHasLostANodeSpendsMoreOnSaving() {
        CountCheckpoints resumed = new CountCheckpoints(Optional.of(COUNT), false, stored::add, background::add);

        resumed.save(() -> Optional.of(COUNT), List.of(5_000L, 6_000L).iterator()::next);
        background.getFirst().run();

        resumed.poll(13_999, false);
        assertThat(resumed.isDue()).isFalse();
        resumed.poll(14_000, false);
        assertThat(resumed.isDue()).isTrue();
    }

    @Test
    void aCompositionThatWasLostBeforeItsFirstSaveSavesSooner() {
        CountCheckpoints repeated = new CountCheckpoints(Optional.empty(), true, stored::add, background::add);

        repeated.poll(4_999, false);
        assertThat(repeated.isDue()).isFalse();
        repeated.poll(5_000, false);
        assertThat(repeated.isDue()).isTrue();
    }

    @Test
    void noCountIsCopiedWhileTheLastIsOnItsWayToTheStore() {
        checkpoints.save(() -> Optional.of(COUNT), () -> 15_000);

        checkpoints.poll(100_000, false);
        assertThat(checkpoints.isDue()).isFalse();
        background.getFirst().run();
        checkpoints.poll(100_001, false);
        assertThat(checkpoints.isDue()).isTrue();
    }

    @Test
    void aHandoverEndsTheCompositionOnlyOnceItsCountIsStored() {
        checkpoints.poll(6_000, true);
        assertThat(checkpoints.isDue()).isTrue();

        checkpoints.save(
                () -> {
                    checkpoints.poll(12_000, true);
                    return Optional.of(COUNT);
                },
                () -> 12_000);

        assertThat(stored).containsExactly(COUNT);
        assertThatThrownBy(() -> checkpoints.poll(12_000, true)).isInstanceOf(InterruptedAttemptException.class);
    }

    @Test
    void aCompositionThatCannotSaveEndsSoonAfterItIsToldToHandOver() {
        checkpoints.poll(6_000, true);

        assertThatThrownBy(() -> checkpoints.poll(6_000 + CountCheckpoints.HANDOVER_MILLIS, true))
                .isInstanceOf(InterruptedAttemptException.class);
    }
}
