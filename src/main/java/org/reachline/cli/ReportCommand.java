package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.Json;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.JobSelection;
import org.reachline.cli.output.NightReport;
import org.reachline.cli.output.NightText;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.web.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "report",
        description =
                "Explain a night: its critical path, its processor time by owner and by line, and what reuse saved.")
final class ReportCommand implements Callable<Integer> {
    private static final Duration DAY = Duration.ofDays(1);

    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Option(
            names = "--jobs",
            paramLabel = "N",
            description =
                    "Only so many of the newest jobs. Without this or --since: those of the 24 hours up to the newest.")
    private @Nullable Integer jobLimit;

    @Mixin
    private JobSelection selection;

    @Mixin
    private ConnectionOption connection;

    @Override
    public Integer call() throws IOException {
        checkArgument(jobLimit == null || jobLimit > 0, "--jobs must be 1 or more");
        try (ClusterClient client = connection.open()) {
            JobQuery query = selection.query(Objects.requireNonNullElse(jobLimit, Integer.MAX_VALUE));
            if (jobLimit == null && query.sinceMillis() == null) {
                query = client.jobs(selection.query(1)).stream()
                        .findFirst()
                        .map(newest -> newest.submittedMillis() - DAY.toMillis())
                        .map(query::since)
                        .orElse(query);
            }
            List<JobSummary> jobs = client.jobs(query);
            if (jobs.isEmpty()) {
                checkArgument(client.jobs(JobQuery.newest(1)).isEmpty(), "no job matches");
                spec.commandLine().getOut().println(json ? Json.write(NightReport.NONE) : "The cluster has no jobs.");
                return ExitCode.CLEAN;
            }
            NightReport night = NightReport.of(jobs, System.currentTimeMillis());
            spec.commandLine().getOut().println(json ? Json.write(night) : NightText.of(night));
        }
        return ExitCode.CLEAN;
    }
}
