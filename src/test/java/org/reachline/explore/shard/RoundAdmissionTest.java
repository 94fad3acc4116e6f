package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.explore.shard.RoundAdmission.Newcomers.ALL;
import static org.reachline.explore.shard.RoundAdmission.Newcomers.NONE;
import static org.reachline.explore.shard.RoundAdmission.Newcomers.WAITING;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundAdmissionTest {
    @Test
    void shortRoundsWaitOnlyUntilTheRepeatedWorkHasHalved() {
        assertThat(after(40_000, 80_000, 30_000, 15_000)).containsExactly(NONE, NONE, ALL);
    }

    @Test
    void longRoundsWaitAsMuchLongerAsTheirWorkPaysFor() {
        assertThat(after(200_000, 400_000, 150_000, 75_000, 40_000, 20_000)).containsExactly(NONE, NONE, NONE, NONE, WAITING);
    }

    @Test
    void noRoundWaitsBeyondRest() {
        assertThat(after(2_000_000, 400_000, 0)).containsExactly(NONE, WAITING);
    }

    @Test
    void aSearchThatSeldomVisitsAMarkingAgainNeverWaits() {
        assertThat(new RoundAdmission().next(new RoundWork(2_000_000, 200_000))).isEqualTo(ALL);
    }

    /** Returns the decisions after an admission and the rounds that follow it, in a search that has repeated much. */
    private static List<RoundAdmission.Newcomers> after(long admitted, long... repeated) {
        RoundAdmission admission = new RoundAdmission();
        admission.next(new RoundWork(admitted, 100_000_000));
        return LongStream.of(repeated).mapToObj(work -> admission.next(new RoundWork(0, work))).toList();
    }
}
