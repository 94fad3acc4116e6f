package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.export.ExportWatch;
import org.reachline.check.export.Marks;
import org.reachline.check.report.Json;
import org.reachline.check.report.Printable;
import org.reachline.check.report.TextReport;
import org.reachline.cli.checking.Checks;
import org.reachline.cli.checking.GraphLoader;
import org.reachline.cli.checking.GraphVenue;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.JobWatcher;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.checking.Venue;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.BlockFlags;
import org.reachline.cli.option.CheckFlags;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.ExportPart;
import org.reachline.cli.option.ResourceLimits;
import org.reachline.cli.output.ExportOutputs;
import org.reachline.cli.output.ProgressLine;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Libraries;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.pnml.UnreadToolData;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.part.GraphManifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "export",
        description = "Check a model, or take a cluster's job, and write its full state graph.",
        footer = HelpNotes.EXPORT)
final class ExportCommand implements Callable<Integer> {
    /** A check that ends just in time leaves this long, as it does for its traces. */
    private static final long LEAST_WRITING_MILLIS = 2_000;

    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "0..1",
            paramLabel = "MODEL",
            description = "A .tnces, .pnml or IEC 61499 file, plain or gzipped.")
    private @Nullable Path model;

    @Option(names = "--job", paramLabel = "ID", description = "Export the model of this job, instead of a file.")
    private @Nullable String job;

    @Option(
            names = "--format",
            paramLabel = "aut|dot|parquet",
            description = "Default: by the extension of FILE (.aut, .dot, .gv or .parquet), and aut if it has none.")
    private ExportOutputs.@Nullable Format format;

    @Option(
            names = {"-o", "--output"},
            required = true,
            paramLabel = "FILE",
            description =
                    "Appears only when it is complete. It is gzipped if it ends in .gz; - is standard output. For parquet, a folder, which is complete once it has manifest.json.")
    private Path output;

    @Option(
            names = "--markings",
            paramLabel = "FILE",
            description = "Also write a table of each state's marking and findings.")
    private @Nullable Path markings;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            description = "For parquet: write only the Kth of N equal shares of the states.")
    private @Nullable String part;

    @Option(names = "--json", description = "Print the check's result as JSON.")
    private boolean json;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private BlockFlags blocks;

    @Mixin
    private Venue venue;

    @Mixin
    private CheckFlags flags;

    @Override
    public Integer call() throws IOException {
        CheckOptions options = flags.options().withVerdictsOnly(false);
        checkArgument(!options.failFast(), "export needs the whole graph, so it cannot --fail-fast");
        checkArgument(
                constants.values().isEmpty() || job == null, "a job's constants are fixed, so --set needs a MODEL");
        checkArgument((model == null) != (job == null), "give either a MODEL or --job ID");
        if (job != null) {
            blocks.requireNoneForJob();
        }
        try (ExportOutputs outputs = Interruption.call(deadline(options, 0), this::openOutputs);
                GraphVenue graphs = new GraphVenue(venue, options.reuse())) {
            checkArgument(
                    !json || !outputs.useStandardOutput(),
                    "--json prints to standard output, so the graph and the markings need other files");
            Checked checked = model == null ? awaitJob(graphs, options) : check(model, graphs, options);
            if (json) {
                spec.commandLine().getOut().println(Json.write(checked.result()));
            }
            if (!(checked.result() instanceof Result.Complete complete)) {
                err().println(TextReport.of(
                        checked.result(),
                        () -> ModelReader.read(checked.sources().get())));
                return checked.result() instanceof Result.Unanswered none ? ExitCode.of(none) : ExitCode.NO_VERDICT;
            }
            String summary = Interruption.call(
                    deadline(options, complete.work().seconds()),
                    () -> write(checked.sources().get(), complete, graphs, options, outputs));
            err().println(Printable.line(output + ": " + summary));
            return ExitCode.CLEAN;
        }
    }

    private ExportOutputs openOutputs() {
        try {
            return new ExportOutputs(
                    format != null ? format : ExportOutputs.Format.byExtensionOf(output),
                    output,
                    part == null ? ExportPart.ALL : ExportPart.parse(part),
                    markings,
                    InputFiles.NONE.and(model).and(venue.connection()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (CancellationException _) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.CANCELLED,
                    "the time limit has passed, and nobody reads the output's pipe");
        }
    }

    private record Checked(Result result, Supplier<Sources> sources) {}

    private Checked check(Path file, GraphVenue graphs, CheckOptions options) {
        return check(
                file.toString(),
                checks -> constants.addTo(blocks.addTo(checks.collect(file, new Libraries(blocks.libraries())))),
                graphs,
                options);
    }

    private Checked check(String name, Function<Checks, Sources> files, GraphVenue graphs, CheckOptions options) {
        try (Checks checks = graphs.open(options.keepingGraph(options.method()))) {
            Supplier<Sources> sources = Suppliers.memoize(() -> files.apply(checks));
            return new Checked(ProgressLine.await(err(), checks.start(name, sources)), sources);
        }
    }

    /** Only a count of the whole model can vouch for the graph and mark it, so a job that has none is checked again. */
    private Checked awaitJob(GraphVenue graphs, CheckOptions options) throws IOException {
        try (ClusterClient client = venue.connection().open();
                JobWatcher watcher = new JobWatcher(client)) {
            Result result = await(watcher.await(CompletableFuture.completedFuture(job)), options.timeLimitMillis());
            Sources sources = client.sources(requireNonNull(job));
            boolean isWhole =
                    result instanceof Result.Complete && sources.asked().only().isEmpty();
            return isWhole || result.status() == Status.INVALID
                    ? new Checked(result, () -> sources)
                    : check(
                            result.model(),
                            _ -> sources.withAgainst(null)
                                    .asking(sources.asked().ofWholeModel()),
                            graphs,
                            options);
        }
    }

    private Result await(Ticket ticket, long limitMillis) {
        if (limitMillis > 0) {
            CompletableFuture.delayedExecutor(limitMillis, TimeUnit.MILLISECONDS)
                    .execute(() -> ticket.result()
                            .completeExceptionally(new NoVerdictException(
                                    NoVerdictException.Reason.CANCELLED,
                                    "the time limit has passed before the job has ended; it goes on")));
        }
        return ProgressLine.await(err(), ticket);
    }

    /** The writing has what a check on this machine has left of the time limit, and all of it after one on a cluster. */
    private BooleanSupplier deadline(CheckOptions options, double checkSeconds) {
        long limitMillis = options.timeLimitMillis();
        if (limitMillis == 0) {
            return () -> false;
        }
        long spentMillis = venue.connection().isGiven() ? 0 : Math.round(checkSeconds * 1000);
        return Interruption.after(Duration.ofMillis(Math.max(limitMillis - spentMillis, LEAST_WRITING_MILLIS)));
    }

    private String write(
            Sources sources, Result.Complete result, GraphVenue graphs, CheckOptions options, ExportOutputs outputs) {
        ParsedModel parsed = ModelReader.parse(sources);
        for (UnreadToolData data : parsed.unreadToolData()) {
            err().println(Printable.line(
                    "%s: the graph is that of the net without the data of %s, which is not read and may change its behaviour: %s"
                            .formatted(data.location(), data.tool(), String.join(", ", data.words()))));
        }
        try {
            return new GraphLoader(graphs, options, ticket -> ProgressLine.await(err(), ticket))
                    .withGraph(
                            sources,
                            parsed.model(),
                            result,
                            manifest -> write(parsed, manifest, result, graphs, outputs));
        } catch (CancellationException _) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.CANCELLED,
                    "the time limit has passed before the whole graph was written");
        }
    }

    private String write(
            ParsedModel checked,
            GraphManifest manifest,
            Result.Complete result,
            GraphVenue graphs,
            ExportOutputs outputs) {
        ResourceLimits limits = venue.limits();
        NumberedGraph.Means means =
                new NumberedGraph.Means(venue.folder(), limits.threads(), MemoryPool.ofProcess(limits.memoryBytes()));
        ExportWatch watch = new ExportWatch(note -> err().println(Printable.line(output + ": " + note)));
        try (NumberedGraph graph = NumberedGraph.load(checked.model(), manifest, graphs.graphs(), means);
                ProgressLine _ = new ProgressLine(err(), watch::progress, () -> "writing")) {
            return outputs.write(graph, result, Marks.of(result, checked), means, graphs.cluster(), watch);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private PrintWriter err() {
        return spec.commandLine().getErr();
    }
}
