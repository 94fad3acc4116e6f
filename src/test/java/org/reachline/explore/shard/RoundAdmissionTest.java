package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RoundAdmissionTest {
    @Test
    void newMarkingsWaitForAnEbbOfZonesEvenIfLittleIsRepeated() {
        assertThat(admissions(new RoundAdmission(true))).containsExactly(false, false, true);
        assertThat(admissions(new RoundAdmission(false))).containsExactly(true, true, true);
    }

    private static List<Boolean> admissions(RoundAdmission admission) {
        return Stream.of(new RoundWork(100_000, 60_000), new RoundWork(0, 30_000), new RoundWork(0, 9_000))
                .map(admission::admitsAfter)
                .toList();
    }
}
