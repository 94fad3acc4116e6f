package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.check.report.Printable;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.JobSelection;
import org.reachline.cli.output.StatusReport;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.web.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Show a cluster's nodes, its queue and its newest jobs.")
final class StatusCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Option(
            names = "--jobs",
            paramLabel = "N",
            description = "How many of the newest jobs to list, and of those under way. Default: ${DEFAULT-VALUE}.")
    private int jobLimit = 20;

    @Mixin
    private JobSelection selection;

    @Mixin
    private ConnectionOption connection;

    record Overview(@JsonUnwrapped ClusterStatus status, List<JobSummary> jobs) {}

    @Override
    public Integer call() throws IOException {
        checkArgument(jobLimit >= 0, "--jobs must be 0 or more");
        try (ClusterClient client = connection.open()) {
            ClusterStatus status = client.status();
            List<JobSummary> jobs = client.jobs(selection.query(jobLimit));
            spec.commandLine()
                    .getOut()
                    .println(
                            json
                                    ? Json.write(new Overview(status, jobs))
                                    : Printable.lines(StatusReport.of(status, jobs, underWay(client))));
        }
        return ExitCode.CLEAN;
    }

    /** A night's slowest jobs are seldom among its newest, so these are chosen from all that are selected: the stalled, and then the costliest. */
    private List<JobSummary> underWay(ClusterClient client) {
        return selection
                .query(jobLimit == 0 ? 0 : Integer.MAX_VALUE)
                .narrowedTo(Set.of(Status.QUEUED, Status.RUNNING))
                .map(client::jobs)
                .orElse(List.of())
                .stream()
                .filter(job -> job.activity() != null)
                .sorted(Comparator.<JobSummary>comparingLong(
                                job -> requireNonNull(job.activity()).stalledSeconds())
                        .thenComparingLong(job -> requireNonNull(job.cost()).cpuMillis())
                        .reversed())
                .limit(jobLimit)
                .toList();
    }
}
