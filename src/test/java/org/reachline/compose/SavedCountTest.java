package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;
import org.reachline.testing.ScaledModels;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.LineText;

class SavedCountTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 150);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Composer composer = new Composer(Store.NONE, memory);

    /** Goes on from a count, and saves at every so many chances. */
    private static final class Saving implements Budget {
        final List<SavedCount> counts = new ArrayList<>();
        private final Optional<SavedCount> earlier;
        private final int every;
        private int chances;
        private boolean counted;

        Saving(Optional<SavedCount> earlier, int every) {
            this.earlier = earlier;
            this.every = every;
        }

        @Override
        public void poll(long statesKnown) {}

        @Override
        public void allStatesKnown() {
            counted = true;
        }

        @Override
        public Optional<SavedCount> savedCount() {
            return earlier;
        }

        @Override
        public boolean wantsSavedCount() {
            return ++chances >= every || counted;
        }

        @Override
        public void saveCount(Supplier<Optional<SavedCount.Draft>> copy) {
            chances = 0;
            counts.add(Cbor.read(Cbor.write(copy.get().orElseThrow().finish()), SavedCount.class));
        }
    }

    @Test
    void aCompositionThatGoesOnFromAnySavedCountGivesTheRightAnswer() {
        long partial = LongStream.range(0, SEEDS)
                .parallel()
                .map(seed -> {
                    Task task = seed % 3 == 0
                            ? RandomClaims.task(seed)
                            : seed % 3 == 1
                                    ? RandomModels.task(seed)
                                    : ScaledModels.tasks(seed).getLast();
                    if (Composer.hasAnytimeWithDeadline(task.model())) {
                        return 0;
                    }
                    Saving first = new Saving(Optional.empty(), 1);
                    Outcomes.assertRight(task, composer.compose(task, first).outcome());
                    for (int index : List.of(first.counts.size() / 2, first.counts.size() - 1)) {
                        Saving second = new Saving(Optional.of(first.counts.get(index)), 1);
                        Outcomes.assertRight(
                                task, composer.compose(task, second).outcome());
                        Outcomes.assertRight(
                                task,
                                composer.compose(
                                                task,
                                                new Saving(
                                                        second.counts.stream().findFirst(), Integer.MAX_VALUE))
                                        .outcome());
                    }
                    assertThat(first.counts.getLast().complete()).isTrue();
                    return first.counts.size() > 4 ? 1 : 0;
                })
                .sum();

        assertThat(partial).isGreaterThan(SEEDS / 4);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aCountThatGoesOnFromALateOneTakesLessWorkThanAWholeOne() {
        Task task = Task.of(Models.parse(LineText.alone(Family.SAFETY.design("Line", 1e8, 2))));
        Saving first = new Saving(Optional.empty(), 2_000);
        Outcome whole = composer.compose(task, first).outcome();
        SavedCount late = first.counts.stream()
                .filter(count -> !count.complete())
                .toList()
                .getLast();
        Saving second = new Saving(Optional.of(late), 2_000);

        assertThat(composer.compose(task, second).outcome().shares()).isEqualTo(whole.shares());
        assertThat(late.complete()).isFalse();
        assertThat(second.counts.getLast().work() - late.work())
                .isLessThan(first.counts.getLast().work() * 3 / 4);
    }
}
