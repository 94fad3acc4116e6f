package org.reachline.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.Json;
import org.reachline.check.report.TextReport;
import org.reachline.cli.checking.Revisions;
import org.reachline.cli.checking.Submitter;
import org.reachline.cli.checking.Variant;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.CheckFlags;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.JobBudget;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "submit", description = "Submit models to a cluster, and print each job's id once the job is durable.")
final class SubmitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private Revisions revisions;

    @Option(names = "--json", description = "Print one JSON object a model, also for those that get no job.")
    private boolean json;

    @Mixin
    private ConnectionOption connection;

    @Mixin
    private CheckFlags flags;

    @Override
    public Integer call() throws IOException {
        CheckOptions options = flags.options();
        List<Path> models = revisions.files(spec.commandLine().getErr());
        Sources old = revisions.old(models);
        List<Variant> variants = revisions.variants(models, old, Sources::collectUpToFault);
        try (ClusterClient client = connection.open();
                Submitter submitter = new Submitter(client, options, old)) {
            List<CompletableFuture<Result>> receipts =
                    variants.stream().map(variant -> submit(submitter, variant)).toList();
            int exitCode = ExitCode.CLEAN;
            for (CompletableFuture<Result> receipt : receipts) {
                exitCode = Math.max(exitCode, print(receipt.join()));
            }
            return exitCode;
        }
    }

    private CompletableFuture<Result> submit(Submitter submitter, Variant variant) {
        String model = variant.model().toString();

        return submitter
                .submit(model, variant::read, submitted -> receipt(model, submitted))
                .exceptionally(failure -> submitter.unsent(model, failure))
                .thenApply(variant::label);
    }

    private int print(Result receipt) {
        if (json) {
            spec.commandLine().getOut().println(Json.write(receipt));
        } else {
            if (receipt instanceof Result.Unanswered unanswered) {
                spec.commandLine().getErr().println(TextReport.of(unanswered));
            }
            if (!receipt.job().isEmpty() && receipt.status() != Status.FAILED) {
                spec.commandLine().getOut().println(receipt.job());
            }
        }
        return receipt.status() == Status.QUEUED ? ExitCode.CLEAN : ExitCode.of(receipt);
    }

    /** Nobody waits for the result, so a mistake is also told now. */
    private static Result receipt(String model, Submitter.Submitted submitted) {
        try {
            var _ = new JobBudget()
                    .call(() -> ModelReader.parse(submitted.sources().unpack()));
        } catch (ModelException mistake) {
            return CommandFailures.asResult(model, submitted.job(), mistake);
        } catch (NoVerdictException | OutOfMemoryError | StackOverflowError _) {
            // This machine is too small to read the model. The job exists, and its result will tell.
        }
        return new Result.Pending(model, submitted.job(), Status.QUEUED, Progress.NONE);
    }
}
