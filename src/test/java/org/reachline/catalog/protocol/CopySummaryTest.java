package org.reachline.catalog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.protocol.CopySummary.Condition;

class CopySummaryTest {
    private static final int NO_RECOVERY = 0;

    @Test
    void theLongestLogOfTheLatestGroupThatHadALeaderIsBest() {
        CopySummary best = copy(7, Condition.READ, 9, 8);
        List<CopySummary> copies = List.of(
                copy(5, Condition.READ, 900, 900), copy(7, Condition.READ, 8, 8), best, copy(8, Condition.READ, 1, -1));
        assertThat(CopySummary.bestOf(copies, NO_RECOVERY)).contains(best);
    }

    @Test
    void aWriteThatNoLogHoldsWaitsForARecoveryThatHasSeenItsGroup() {
        CopySummary shorter = copy(7, Condition.READ, 8, 8);
        List<CopySummary> copies = List.of(shorter, copy(7, Condition.UNUSABLE, -1, 9));
        assertThat(CopySummary.bestOf(copies, NO_RECOVERY)).isEmpty();
        assertThat(CopySummary.bestOf(copies, 6)).isEmpty();
        assertThat(CopySummary.bestOf(copies, 7)).contains(shorter);
    }

    @Test
    void aCopyOfAnEarlierGroupDoesNotStandInForOneThatCannotBeRead() {
        CopySummary partial = copy(7, Condition.PARTLY_READ, 4, 4);
        List<CopySummary> copies = List.of(copy(5, Condition.READ, 900, 900), partial);
        assertThat(CopySummary.bestOf(copies, NO_RECOVERY)).isEmpty();
        assertThat(CopySummary.bestOf(copies, 7)).contains(partial);
    }

    @Test
    void damageToAnEarlierGroupAnEmptyCopyOrASeedHoldsNothingUp() {
        CopySummary sound = copy(7, Condition.READ, 3, 3);
        List<CopySummary> copies = List.of(
                copy(5, Condition.UNUSABLE, -1, 900),
                sound,
                copy(8, Condition.UNUSABLE, -1, -1),
                copy(9, Condition.UNUSABLE, -1, 1));
        assertThat(CopySummary.bestOf(copies, NO_RECOVERY)).contains(sound);
    }

    private static CopySummary copy(long serial, Condition condition, long last, long acknowledged) {
        return new CopySummary(
                new GroupId(serial, 1), condition, true, false, at(last), at(acknowledged), 0, 0, 0, Set.of(), null);
    }

    private static Position at(long index) {
        return index < 0 ? Position.NONE : new Position(1, index);
    }
}
