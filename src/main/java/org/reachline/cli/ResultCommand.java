package org.reachline.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.JobWatcher;
import org.reachline.cli.checking.KnownByName;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.JobSelection;
import org.reachline.cli.output.Reporting;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.web.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "result", description = "Print the results of jobs, as check does.")
final class ResultCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "0..*", paramLabel = "ID", description = "A job's id, as submit printed it.")
    private List<String> ids = new ArrayList<>();

    @Mixin
    private JobSelection selection;

    @Option(names = "--wait", description = "Wait until the jobs have ended.")
    private boolean wait;

    @Option(
            names = "--other-ending",
            paramLabel = "N",
            description = "Print the Nth ending that a job had in another copy of the catalog.")
    private @Nullable Integer otherEnding;

    @Mixin
    private ConnectionOption connection;

    @Mixin
    private KnownByName knownByName;

    @Mixin
    private Reporting reporting;

    @Override
    public Integer call() throws IOException {
        reporting.begin(InputFiles.NONE.and(connection));
        try (ClusterClient client = connection.open();
                JobWatcher watcher = new JobWatcher(client)) {
            List<String> jobs =
                    selection.resolveChecks(ids, client, spec.commandLine().getErr());
            reporting.linkTo(client::page);
            Set<String> unanswered = ConcurrentHashMap.newKeySet();
            int exitCode = reporting.report(
                    spec.commandLine(),
                    jobs,
                    job -> knownByName.applyTo(ticket(job, watcher)).map(result -> {
                        if (result instanceof Result.Unanswered && otherEnding == null) {
                            unanswered.add(job);
                        }
                        return result;
                    }),
                    job -> summaryOf(job, client).map(JobSummary::owner).orElse(""));

            jobs.stream().filter(unanswered::contains).forEach(job -> mentionOtherEndings(job, client));
            return exitCode;
        }
    }

    /** A job without a verdict may have got one in another copy of the catalog. */
    private void mentionOtherEndings(String job, ClusterClient client) {
        int number = 0;
        for (JobSummary.OtherEnding other :
                summaryOf(job, client).map(JobSummary::otherEndings).orElse(List.of())) {
            spec.commandLine()
                    .getErr()
                    .println("reachline: job %s was %s in another copy of the catalog; --other-ending %s prints that"
                            .formatted(job, other.status().word(), ++number));
        }
    }

    private static Optional<JobSummary> summaryOf(String job, ClusterClient client) {
        return client
                .jobs(new JobQuery(null, Set.of(), null, null, null, 1, new JobQuery.Search(job, null, null)))
                .stream()
                .findFirst();
    }

    private Ticket ticket(String job, JobWatcher watcher) {
        if (otherEnding != null) {
            return watcher.otherEnding(job, otherEnding);
        }
        return wait ? watcher.await(CompletableFuture.completedFuture(job)) : watcher.peek(job);
    }
}
