package org.reachline.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.JobWatcher;
import org.reachline.cli.checking.KnownByName;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.JobSelection;
import org.reachline.cli.output.Reporting;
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
            return reporting.report(
                    spec.commandLine(),
                    () -> tickets(jobs, watcher).stream()
                            .map(knownByName::applyTo)
                            .toList());
        }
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
