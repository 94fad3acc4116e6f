package org.reachline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.check.report.Json;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;

class StatusReportTest {
    @Test
    void showsWhereTheTimeOfAllRunningTasksWent() {
        Progress total = observed(new OwnerTime(500, 100, 0)).plus(observed(new OwnerTime(110, 40, 250)));
        assertThat(reportOf(total)).contains("Time:  61% searching, 14% batches, 25% waiting");
        assertThat(Json.write(total))
                .contains("\"time\":{\"searching_millis\":610,\"batch_millis\":140,\"waiting_millis\":250}");
    }

    @Test
    void anIdleClusterShowsNoTime() {
        assertThat(reportOf(Progress.NONE)).contains("Tasks:").doesNotContain("Time:");
    }

    @Test
    void aMemberThatIsHeardButHasNotJoinedYetIsStarting() {
        ClusterStatus status = new ClusterStatus(
                "a",
                List.of("b", "c"),
                List.of("c"),
                List.of(),
                List.of(),
                List.of(),
                new ClusterStatus.Backlog(0, 0, 0, 0, 0, 0, null, 0),
                Progress.NONE,
                List.of());
        assertThat(StatusReport.of(status, List.of(), List.of()))
                .containsPattern("b +catalog, starting")
                .containsPattern("c +catalog, DOWN");
    }

    private static Progress observed(OwnerTime time) {
        RunHistory history = new RunHistory(Estimate.UNKNOWN, 0);
        history.observe(new Progress(9, 1, Progress.Phase.SEARCHING, 600, 2, 0, time), 1_000);
        return history.progress();
    }

    private static String reportOf(Progress progress) {
        ClusterStatus.Backlog backlog = new ClusterStatus.Backlog(0, 0, 0, 0, 0, 0, null, 0);
        return StatusReport.of(
                new ClusterStatus(
                        "a", List.of(), List.of(), List.of(), List.of(), List.of(), backlog, progress, List.of()),
                List.of(),
                List.of());
    }
}
