package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Files;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.export.GraphExport;
import org.reachline.check.export.Marks;
import org.reachline.check.report.Json;
import org.reachline.check.report.Printable;
import org.reachline.check.report.TextReport;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.Checks;
import org.reachline.cli.checking.JobWatcher;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.checking.Venue;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.CheckFlags;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.ResourceLimits;
import org.reachline.cli.output.ExportFile;
import org.reachline.cli.output.ProgressLine;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.Model;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Check a model, or take a cluster's job, and write its full state graph.")
final class ExportCommand implements Callable<Integer> {
    /** A check that ends just in time leaves this long, as it does for its traces. */
    private static final long LEAST_WRITING_MILLIS = 2_000;

    @Spec
    private CommandSpec spec;

    @Parameters(arity = "0..1", paramLabel = "MODEL", description = "A .tnces or .pnml file, plain or gzipped.")
    private @Nullable Path model;

    @Option(names = "--job", paramLabel = "ID", description = "Export the model of this job, instead of a file.")
    private @Nullable String job;

    @Option(
            names = "--format",
            paramLabel = "aut|dot",
            description = "Default: by the extension of FILE (.aut, .dot or .gv), and aut if it has none.")
    private GraphExport.@Nullable Format format;

    @Option(
            names = {"-o", "--output"},
            required = true,
            paramLabel = "FILE",
            description = "Appears only when it is complete. It is gzipped if it ends in .gz; - is standard output.")
    private Path output;

    @Option(
            names = "--markings",
            paramLabel = "FILE",
            description = "Also write a table of each state's marking and findings.")
    private @Nullable Path markings;

    @Option(names = "--json", description = "Print the check's result as JSON.")
    private boolean json;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private Venue venue;

    @Mixin
    private CheckFlags flags;

    @Override
    public Integer call() throws IOException {
        CheckOptions options = flags.options();
        checkArgument(!options.failFast(), "export needs the whole graph, so it cannot --fail-fast");
        GraphExport.Format chosen = format != null ? format : formatByExtension();
        checkArgument(
                constants.values().isEmpty() || job == null, "a job's constants are fixed, so --set needs a MODEL");
        if (model != null && job == null) {
            Path file = model;
            try (Checks checks = venue.open(options)) {
                return export(
                        checks.start(file.toString(), () -> constants.addTo(checks.collect(file))), chosen, options);
            }
        }
        checkArgument(model == null && job != null, "give either a MODEL or --job ID");
        try (ClusterClient client = venue.connection().open();
                JobWatcher watcher = new JobWatcher(client)) {
            return export(watcher.await(CompletableFuture.completedFuture(job)), chosen, options);
        }
    }

    private int export(Ticket ticket, GraphExport.Format chosen, CheckOptions options) throws IOException {
        PrintWriter err = spec.commandLine().getErr();
        try (ExportFile file = new ExportFile(output);
                ExportFile table = markings == null ? null : new ExportFile(markings)) {
            checkArgument(table == null || !file.isSameAs(table), "the graph and the markings need a file each");
            checkArgument(
                    !json || !(file.isStandardOutput() || (table != null && table.isStandardOutput())),
                    "--json prints to standard output, so the graph and the markings need other files");
            Result result;
            try (ProgressLine _ = ProgressLine.of(err, List.of(ticket))) {
                result = ticket.result().join();
            }
            if (json) {
                spec.commandLine().getOut().println(Json.write(result));
            }
            if (!(result instanceof Result.Complete complete)) {
                err.println(TextReport.of(result, ticket.model()));
                return result instanceof Result.Stopped ? ExitCode.NO_VERDICT : ExitCode.of(result);
            }
            long edges = Interruption.call(
                    deadline(options, complete), () -> write(ticket.model().get(), complete, chosen, file, table));
            err.println(Printable.line("%s: %s, %s"
                    .formatted(output, Wording.count(complete.states(), "state"), Wording.count(edges, "edge"))));
            return ExitCode.CLEAN;
        }
    }

    /** The writing has what a check on this machine has left of the time limit, and all of it after one on a cluster. */
    private BooleanSupplier deadline(CheckOptions options, Result.Complete result) {
        long limitMillis = options.timeLimitMillis();
        if (limitMillis == 0) {
            return () -> false;
        }
        long spentMillis =
                venue.connection().isGiven() ? 0 : Math.round(result.work().seconds() * 1000);
        return Interruption.after(Duration.ofMillis(Math.max(limitMillis - spentMillis, LEAST_WRITING_MILLIS)));
    }

    private long write(
            Model checked,
            Result.Complete result,
            GraphExport.Format chosen,
            ExportFile file,
            @Nullable ExportFile table) {
        AtomicReference<Progress> progress = new AtomicReference<>(Progress.NONE);
        ResourceLimits limits = venue.limits();
        GraphExport export = new GraphExport(
                checked, Marks.of(result), limits.threads(), MemoryPool.ofProcess(limits.memoryBytes()), progress::set);
        try (ProgressLine _ = new ProgressLine(
                spec.commandLine().getErr(), progress::get, () -> "writing " + Wording.number(result.states()))) {
            long edges = export.write(result.states(), result.edges(), chosen, file.stream());
            if (table != null) {
                export.writeMarkings(result.states(), table.stream());
                table.commit();
            }
            file.commit();
            return edges;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (CancellationException | CompletionException failure) {
            throw Completions.unwrap(failure) instanceof CancellationException
                    ? new NoVerdictException(
                            NoVerdictException.Reason.CANCELLED,
                            "the time limit has passed before the whole graph was written")
                    : failure;
        }
    }

    private GraphExport.Format formatByExtension() {
        String extension = Files.getFileExtension(output.toString().replaceFirst("\\.gz$", ""));
        return switch (extension) {
            case "", "aut" -> GraphExport.Format.AUT;
            case "dot", "gv" -> GraphExport.Format.DOT;
            default ->
                throw new IllegalArgumentException(
                        "export does not write .%s files; end the name in .aut, .dot or .gv, or give --format"
                                .formatted(extension));
        };
    }
}
