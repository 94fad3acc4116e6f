package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.canonical.CanonicalTask;
import org.reachline.store.Store;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class ComposerAgreementTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 300);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Composer composer = new Composer(Store.NONE, memory);

    @Test
    void answersRandomModularTasksLikePlainExploration() {
        LongStream.range(0, SEEDS)
                .parallel()
                .forEach(seed -> assertAgrees(composer, RandomModels.task(seed), "seed " + seed));
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void answersTasksInCanonicalOrderWhereKeptPlacesChangeTheirIndexes() {
        LongStream.range(-SEEDS, 0)
                .parallel()
                .forEach(seed -> assertAgrees(
                        composer,
                        CanonicalTask.decode(
                                CanonicalTask.of(RandomModels.task(seed)).bytes()),
                        "seed " + seed));
    }

    static void assertAgrees(Composer composer, Task task, String description) {
        Outcome expected = PlainExplorer.explore(task);
        Outcome actual = composer.compose(task, Budget.UNLIMITED).outcome();
        assertThat(actual.shares()).as(description).isEqualTo(expected.shares());
        assertThat(actual.witnesses().stream().map(Witness::goal))
                .as(description)
                .containsExactlyInAnyOrderElementsOf(
                        expected.witnesses().stream().map(Witness::goal).toList());
        assertThat(actual.witnesses())
                .as(description)
                .allMatch(witness ->
                        task.entries().contains(witness.entry()) && PlainExplorer.confirms(task.model(), witness));
    }
}
