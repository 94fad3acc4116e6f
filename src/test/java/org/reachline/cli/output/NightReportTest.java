package org.reachline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Status;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.JobSummary;
import org.reachline.model.task.Progress;

class NightReportTest {
    private static final JobCost CHEAP = new JobCost(1_000, 2_000, 30_000, 0, 2_000, 0, 0, "configuration A", 2_000);

    private final NightReport night = NightReport.of(
            List.of(
                    job("press/r1/main.tnces", "ada", 0, 4_000, CHEAP, "A", "B", "C"),
                    job("press/r2/main.tnces", "bob", 0, 5_000, CHEAP, "A", "B", "C", "D"),
                    job("press/r3/main.tnces", "bob", 0, 1_000, null),
                    job(
                            "oven/r1/main.tnces",
                            "ada",
                            2_000,
                            100_000,
                            new JobCost(5_000, 600_000, 0, 10_000, 80_000, 2, 1, "configuration Hot", 70_000),
                            "A",
                            "Hot")),
            200_000);

    @Test
    void theCriticalPathIsThatOfTheLastJobAndAddsUpToTheNight() {
        assertThat(night.seconds()).isEqualTo(100);
        assertThat(night.criticalPath())
                .isEqualTo(new NightReport.CriticalPath(
                        "id", "oven/r1/main.tnces", "ada", 2, 3, 10, 80, 5, "configuration Hot", 70, 600, 2));
    }

    @Test
    void timeIsSummedByOwnerAndByTheLineThatTheConfigurationsShow() {
        assertThat(night.owners())
                .containsExactly(new NightReport.Share("ada", 2, 602, 30), new NightReport.Share("bob", 2, 2, 30));
        assertThat(night.lines())
                .containsExactly(
                        new NightReport.Share("oven/r1/main.tnces", 1, 600, 0),
                        new NightReport.Share("press/r*/main.tnces", 3, 4, 60));
    }

    @Test
    void theTextSaysWhatReuseSavedAndWhatIsNotKnown() {
        assertThat(NightText.of(night))
                .contains(
                        "Processor time: 10 min 4 s. Reuse saved 1 min 0 s. Faults cost 1 restart, and lack of memory 1.",
                        "No cost is known of 1 job.")
                .contains("the longest was configuration Hot, with 1 min 10 s");
    }

    private static JobSummary job(
            String model,
            String owner,
            long submittedMillis,
            long endedMillis,
            JobCost cost,
            String... configurations) {
        List<JobSummary.Verdict> verdicts = Stream.of(configurations)
                .map(name -> new JobSummary.Verdict(name, null, false, List.of()))
                .toList();
        return new JobSummary(
                "id",
                model,
                owner,
                null,
                null,
                Status.DECIDED,
                submittedMillis,
                endedMillis,
                Progress.NONE,
                verdicts,
                List.of(),
                List.of(),
                null,
                null,
                List.of(),
                cost,
                null);
    }
}
