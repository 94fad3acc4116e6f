package org.reachline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.transport.Peer;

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

    @Test
    void neitherAnUnknownEndNorANodeThatHasLeftAsPlannedIsMisnamed() {
        ClusterStatus status = new ClusterStatus(
                "a",
                List.of(),
                List.of(),
                List.of(),
                List.of(new ClusterStatus.NodeStatus(peer("w1"), "1", 2, 0, 0, 0, 0, 100, false, true)),
                List.of(
                        new ClusterStatus.LostNode(peer("w2"), 0, true),
                        new ClusterStatus.LostNode(peer("w3"), 0, false)),
                new ClusterStatus.Backlog(0, 1, 0, 0, 0, 0, null, 0),
                Progress.NONE,
                List.of());
        assertThat(StatusReport.of(status, List.of(), List.of()))
                .contains("End:   unknown")
                .containsPattern("w1 .* takes no work")
                .containsPattern("w2 .* stopped")
                .containsPattern("w3 .* LOST");
    }

    @Test
    void aRunningJobNamesItsOldModelAndItsFindingsSoFar() {
        Progress progress =
                Progress.NONE.withVerdicts(new VerdictsSoFar(1, 40, 2, List.of(), List.of("deadlock in A")));
        JobSummary job = new JobSummary(
                "id",
                "r1.tnces",
                "ada",
                "old.tnces",
                null,
                Status.RUNNING,
                0,
                0,
                progress,
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                List.of(),
                null,
                null);

        assertThat(reportOf(Progress.NONE, job))
                .contains("r1.tnces --against old.tnces", "running, FINDINGS so far: 40");
    }

    private static Peer peer(String name) {
        return new Peer(name, "127.0.0.1", 7000, "rack");
    }

    private static Progress observed(OwnerTime time) {
        RunHistory history = new RunHistory(Estimate.UNKNOWN, 0);
        history.observe(new Progress(9, 1, Progress.Phase.SEARCHING, 600, 2, 0, time), 1_000);
        return history.progress();
    }

    private static String reportOf(Progress progress, JobSummary... jobs) {
        ClusterStatus.Backlog backlog = new ClusterStatus.Backlog(0, 0, 0, 0, 0, 0, null, 0);
        return StatusReport.of(
                new ClusterStatus(
                        "a", List.of(), List.of(), List.of(), List.of(), List.of(), backlog, progress, List.of()),
                List.of(jobs),
                List.of());
    }
}
