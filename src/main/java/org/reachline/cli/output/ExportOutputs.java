package org.reachline.cli.output;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import com.google.common.io.Closer;
import com.google.common.io.Files;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.export.ExportWatch;
import org.reachline.check.export.Marks;
import org.reachline.check.export.TextExport;
import org.reachline.check.export.parquet.ExportFolder;
import org.reachline.check.export.parquet.GraphStretches;
import org.reachline.check.export.parquet.ParquetExport;
import org.reachline.check.export.parquet.StretchWriter;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.option.ExportPart;
import org.reachline.cluster.export.SharedStretches;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.states.numbered.NumberedGraph;

/** All that one export writes: a graph, as a text or as a folder, and perhaps a table of its markings. */
public final class ExportOutputs implements AutoCloseable {
    /** One thread writes fewer in the time that a node takes to load them. */
    private static final long LEAST_SHARED_STATES = 1 << 20;

    private final Closer files = Closer.create();
    private final Format format;
    private final ExportPart part;
    private final @Nullable ExportFile text;
    private final @Nullable ExportFolder folder;
    private final @Nullable ExportFile table;

    /** What {@code --format} takes. */
    public enum Format {
        AUT,
        DOT,
        PARQUET;

        public static Format byExtensionOf(Path file) {
            String extension = Files.getFileExtension(file.toString().replaceFirst("\\.gz$", ""));
            return switch (extension) {
                case "", "aut" -> AUT;
                case "dot", "gv" -> DOT;
                case "parquet" -> PARQUET;
                default ->
                    throw new IllegalArgumentException(
                            "export does not write .%s files; end the name in .aut, .dot, .gv or .parquet, or give --format"
                                    .formatted(extension));
            };
        }
    }

    /** Fails at once if one of them could not be written, or would destroy a file. */
    public ExportOutputs(Format format, Path output, ExportPart part, @Nullable Path markings, InputFiles inputs)
            throws IOException {
        this.format = format;
        this.part = part;
        checkArgument(format == Format.PARQUET || part.equals(ExportPart.ALL), "--part needs --format parquet");
        checkArgument(
                format != Format.PARQUET || !output.toString().equals("-"),
                "--format parquet writes a folder, and not to standard output");
        OutputPlan plan = new OutputPlan(inputs);
        if (format == Format.PARQUET) {
            plan.addFolder("-o", output, ExportFolder::mayWrite);
        } else {
            plan.addFile("-o", ExportFile.pathOf(output), OutputKind.GRAPH);
        }
        if (markings != null) {
            plan.addFile("--markings", ExportFile.pathOf(markings), OutputKind.MARKINGS);
        }
        try {
            folder = format == Format.PARQUET ? new ExportFolder(output) : null;
            text = folder == null ? files.register(new ExportFile(output, OutputKind.GRAPH)) : null;
            table = markings == null ? null : files.register(new ExportFile(markings, OutputKind.MARKINGS));
        } catch (IOException | RuntimeException failure) {
            files.close();
            throw failure;
        }
    }

    public boolean useStandardOutput() {
        return Stream.of(text, table).anyMatch(file -> file != null && file.isStandardOutput());
    }

    /** Writes the graph of a result, and returns what to tell the user. The nodes of a {@code cluster} help with a folder. */
    public String write(
            NumberedGraph graph,
            Result.Complete result,
            Marks marks,
            NumberedGraph.Means means,
            Optional<ClusterClient> cluster,
            ExportWatch watch)
            throws IOException {
        OptionalLong edges = result.edges() == null
                ? OptionalLong.empty()
                : OptionalLong.of(result.edges().longValueExact());
        TextExport texts = new TextExport(graph, marks, means.walkers(), watch);
        String summary = text == null
                ? writeFolder(stretchesOf(graph, watch), result.job(), edges, means, cluster, watch)
                : counts(
                        graph.states(),
                        texts.write(
                                edges,
                                TextExport.Format.valueOf(format.name()),
                                text.stream(),
                                text.plainFile().orElse(null)));
        if (table != null) {
            texts.writeMarkings(table.stream());
            table.commit();
        }
        if (text != null) {
            text.commit();
        }
        return summary;
    }

    @Override
    public void close() throws IOException {
        files.close();
    }

    private static GraphStretches stretchesOf(NumberedGraph graph, ExportWatch watch) {
        GraphStretches stretches = new GraphStretches(graph);
        if (!stretches.numberedColumns().isEmpty()) {
            watch.note("places whose names differ only in case have numbered columns: "
                    + Wording.some(stretches.numberedColumns()));
        }
        return stretches;
    }

    private String writeFolder(
            StretchWriter own,
            String job,
            OptionalLong edges,
            NumberedGraph.Means means,
            Optional<ClusterClient> cluster,
            ExportWatch watch)
            throws IOException {
        if (cluster.isEmpty() || part.idsAmong(own.states()).size() < LEAST_SHARED_STATES) {
            return writeFolder(own, edges, means.walkers(), watch);
        }
        try (SharedStretches shared = new SharedStretches(own, cluster.orElseThrow()::ask, job, means, watch::note)) {
            int threads = shared.invite(OptionalWork.attempt(
                            "the cluster's nodes",
                            () -> cluster.map(client -> client.status().nodes()))
                    .orElse(List.of()));
            String summary = writeFolder(shared, edges, threads, watch);
            Multiset<String> made = shared.madeByNodes();
            if (!made.isEmpty()) {
                watch.note(Wording.count(made.elementSet().size(), "node") + " made "
                        + Wording.count(2 * made.size(), "file"));
            }
            return summary;
        }
    }

    private String writeFolder(StretchWriter writer, OptionalLong edges, int threads, ExportWatch watch)
            throws IOException {
        ParquetExport.Written written = new ParquetExport(
                        requireNonNull(folder), writer, part.idsAmong(writer.states()), threads, watch)
                .run(edges);
        return counts(written.states(), written.edges())
                + (written.states() == writer.states()
                        ? ""
                        : written.complete() ? ", and the graph is complete" : "; other parts are still missing");
    }

    private static String counts(long states, long edges) {
        return Wording.count(states, "state") + ", " + Wording.count(edges, "edge");
    }
}
