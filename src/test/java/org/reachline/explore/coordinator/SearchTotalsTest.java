package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.TimeAccount;
import org.reachline.explore.message.WaveReport;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.states.graph.Tally;
import org.reachline.testing.Models;

final class SearchTotalsTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Test
    void countingAndTracingShowTheirTimeAndTracingHoldsNoWorkersMemory() {
        SearchTotals ledger = new SearchTotals();
        WaveReport searched = new WaveReport(
                0,
                0,
                0,
                0,
                0,
                new long[] {7},
                1 << 30,
                new TimeAccount(SECOND_NANOS * 3 / 4, SECOND_NANOS / 4, SECOND_NANOS / 2),
                0,
                0,
                List.of());
        ledger.record(searched);
        ledger.recordWhole(searched);
        ledger.keepCount();
        OwnerTime time = new OwnerTime(750, 250, 500);

        assertThat(ledger.unanswered(Progress.Phase.COUNTING, SECOND_NANOS, 4))
                .isEqualTo(new Progress(7, 0, Progress.Phase.COUNTING, 2_000, 4, 1 << 30, time));
        assertThat(ledger.traced(SECOND_NANOS))
                .isEqualTo(new Progress(7, 0, Progress.Phase.TRACING, 2_000, 1, 0, time));
        assertThat(ledger.traced(SECOND_NANOS).cpuMillis()).isEqualTo(3_000);
    }

    /** An owner may run out of memory after others have counted. The search then goes back to its checkpoint. */
    @Test
    void aSearchThatStartsAgainForgetsWhatWasCounted() {
        SearchTotals ledger = new SearchTotals();
        ledger.record(counted(5));
        assertThat(ledger.counted()).isOne();

        ledger.continueFrom(Manifest.empty(new byte[0]), false);
        assertThat(ledger.counted()).isZero();
        WaveReport again = counted(7);
        ledger.record(again);
        ledger.recordWhole(again);

        assertThat(ledger.shares(Models.parse("module M { place p } configuration C { instance m : M }")))
                .extracting(share -> share.states().longValueExact())
                .containsExactly(7L);
    }

    @Test
    void theZonesOfACheckpointAreReportedAsTheirShareOfTheStates() {
        SearchTotals ledger = new SearchTotals();
        ledger.continueFrom(
                new Manifest(List.of(), List.of(), new byte[0], new byte[0], 10, 0, List.of(), 0, 0, 0, false), true);
        Note counted = new Note.Counted(List.of(Tally.of(4_000_000, 0, new long[0], false)));
        WaveReport zones = new WaveReport(0, 0, 0, 0, 0, new long[] {40}, 0, TimeAccount.NONE, 0, 0, List.of(counted));
        ledger.record(zones);
        ledger.recordWhole(zones);

        assertThat(ledger.work()).isEqualTo(new Work(4_000_000, 0, 0, 0, 1_000_000, 0));
    }

    private static WaveReport counted(long states) {
        Note counted = new Note.Counted(List.of(Tally.of(states, 0, new long[0], false)));
        return new WaveReport(0, 0, 0, 0, 0, new long[] {states}, 0, TimeAccount.NONE, 0, 0, List.of(counted));
    }
}
