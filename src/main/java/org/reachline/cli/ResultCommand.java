package org.reachline.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.JobWatcher;
import org.reachline.cli.checking.KnownByName;
import org.reachline.cli.checking.Submitter;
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
            List<Ticket> tickets = new ArrayList<>();
            int exitCode = reporting.report(
                    spec.commandLine(),
                    () -> {
                        tickets(jobs, watcher).stream()
                                .map(knownByName::applyTo)
                                .forEach(tickets::add);
                        return tickets;
                    },
                    result -> summaryOf(result.job(), client)
                            .map(JobSummary::owner)
                            .filter(owner -> !owner.equals(Submitter.ownerOf(client)))
                            .orElse(""));
            for (int job = 0; job < tickets.size() && otherEnding == null; job++) {
                if (tickets.get(job).result().state() == Future.State.SUCCESS
                        && tickets.get(job).result().resultNow() instanceof Result.Unanswered) {
                    mentionOtherEndings(jobs.get(job), client);
                }
            }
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

    private List<Ticket> tickets(List<String> jobs, JobWatcher watcher) {
        if (otherEnding != null) {
            int number = otherEnding;
            return jobs.stream().map(job -> watcher.otherEnding(job, number)).toList();
        }
        return wait
                ? jobs.stream()
                        .map(CompletableFuture::completedFuture)
                        .map(watcher::await)
                        .toList()
                : watcher.peek(jobs);
    }
}
