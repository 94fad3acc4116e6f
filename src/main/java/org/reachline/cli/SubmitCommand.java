package org.reachline.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.reachline.language.ModelReader;
import org.reachline.language.Sources;
import org.reachline.task.CheckOptions;
import org.reachline.web.ClusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "submit", description = "Submit models to a cluster, and print each job's id once the job is durable.")
final class SubmitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "MODEL", description = "A .tnces or .pnml file, plain or gzipped.")
    private List<Path> models;

    @Mixin
    private Connection connection;

    @Mixin
    private CheckFlags flags;

    @Override
    public Integer call() throws IOException {
        CheckOptions options = flags.options();
        try (ClusterClient client = connection.open();
                Submitter submitter = new Submitter(client, options)) {
            List<CompletableFuture<String>> jobs = models.stream()
                    .map(model -> submitter.submit(model, SubmitCommand::validSources))
                    .toList();
            int exitCode = ExitCode.CLEAN;
            for (int index = 0; index < jobs.size(); index++) {
                try {
                    spec.commandLine().getOut().println(jobs.get(index).join());
                } catch (CompletionException e) {
                    exitCode = Math.max(
                            exitCode, Failures.report(e, spec.commandLine().getErr()));
                    Failures.say(spec.commandLine().getErr(), models.get(index) + " has no job");
                }
            }
            return exitCode;
        }
    }

    /** Nobody waits for the result, so a mistake is told now and not in the morning. */
    private static Sources validSources(Path model) {
        Sources sources = Sources.collect(model);
        var _ = ModelReader.parse(sources);
        return sources;
    }
}
