package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.Note;

class SpeedsTest {
    private static Speeds of(long... expandedInOneSecond) {
        return new Speeds(
                IntStream.range(0, expandedInOneSecond.length)
                        .mapToObj(worker ->
                                new Note.Load(worker, 0, expandedInOneSecond[worker], 1_000_000_000, new long[0]))
                        .toList(),
                expandedInOneSecond.length);
    }

    @Test
    void aSlowOwnerGetsLessAndAFastOneALittleMore() {
        Speeds speeds = of(4_000_000, 1_000_000, 4_000_000, 9_000_000, 4_000_000);
        assertThat(speeds.fairWeights()).containsExactly(909, 227, 909, 1250, 909);
        assertThat(speeds.nanosPerState(speeds.fairWeights()))
                .isLessThan(speeds.nanosPerState(new int[] {1, 1, 1, 1, 1}) / 3);
    }

    @Test
    void anOwnerThatStandsStillKeepsAPart() {
        assertThat(of(0, 1_000_000, 1_000_000).fairWeights()).containsExactly(125, 1250, 1250);
    }
}
