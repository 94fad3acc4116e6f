package org.reachline.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.cli.checking.RequestThreads;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.JobSelection;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.web.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "cancel", description = "End jobs. A job that has already ended keeps its result.")
final class CancelCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "0..*", paramLabel = "ID", description = "A job's id, as submit printed it.")
    private List<String> ids = new ArrayList<>();

    @Mixin
    private JobSelection selection;

    @Option(names = "--json", description = "Print each job's final result as JSON.")
    private boolean json;

    @Mixin
    private ConnectionOption connection;

    @Override
    public Integer call() throws IOException {
        int exitCode = ExitCode.CLEAN;
        ExecutorService threads = RequestThreads.create();
        try (ClusterClient client = connection.open()) {
            List<String> jobs = selection.resolve(ids, client);
            List<CompletableFuture<Result>> replies = jobs.stream()
                    .map(job -> CompletableFuture.supplyAsync(() -> client.cancel(job), threads))
                    .toList();
            for (int index = 0; index < jobs.size(); index++) {
                try {
                    print(jobs.get(index), replies.get(index).join());
                } catch (CompletionException e) {
                    if (!(e.getCause() instanceof UnknownJobException || e.getCause() instanceof ForbiddenException)) {
                        throw e;
                    }
                    exitCode =
                            CommandFailures.report(e, jobs, spec.commandLine().getErr());
                }
            }
        } finally {
            threads.shutdownNow();
        }
        return exitCode;
    }

    private void print(String job, Result result) {
        String outcome = result.status() == Status.CANCELLED
                ? "cancelled"
                : "had already ended: " + result.status().word();
        spec.commandLine().getOut().println(json ? Json.write(result) : job + " " + outcome);
    }
}
