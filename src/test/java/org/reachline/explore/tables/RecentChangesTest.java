package org.reachline.explore.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

class RecentChangesTest {
    private final RecentChanges changes = new RecentChanges(new MemoryAccount(new MemoryPool(1 << 20)));

    @ParameterizedTest
    @CsvSource({"1000, 1000", "1000, 100000", "100000, 1000"})
    void aReturnToAnEarlierCheckpointKeepsAllChangesSinceThat(long markingsAtFirst, long markingsAtSecond) {
        changes.noteCheckpoint(markingsAtFirst);
        LongStream.range(0, 100).forEach(changes::noteMarking);
        changes.noteGroup(1);
        changes.noteCheckpoint(markingsAtSecond);
        LongStream.range(100, 200).forEach(changes::noteMarking);
        changes.noteGroup(2);

        changes.returnTo(2);

        assertThat(LongStream.range(0, 200)).allMatch(hash -> changes.mayHaveChanged(0, hash));
        assertThat(LongStream.range(200, 400))
                .allMatch(hash -> changes.mayHaveChanged(1, hash) && changes.mayHaveChanged(2, hash))
                .filteredOn(hash -> changes.mayHaveChanged(0, hash))
                .hasSizeLessThan(20);
    }

    @Test
    void anyMarkingMayHaveChangedSinceACheckpointThatItHasForgotten() {
        for (int checkpoint = 0; checkpoint < 3; checkpoint++) {
            changes.noteCheckpoint(1_000);
        }

        changes.returnTo(3);

        assertThat(changes.mayHaveChanged(0, 7)).isTrue();
    }
}
