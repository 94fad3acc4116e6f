package org.reachline.check.export.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.export.ExportWatch;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.testing.DuckDb;
import org.reachline.testing.KeptGraphs;
import org.reachline.testing.Models;

class ParquetExportTest {
    private static final String RACKS = """
            module Rack { place free = 22, used  transition put : free -> used }
            configuration Run { instance a : Rack  instance b : Rack  instance c : Rack  instance d : Rack }
            """;
    private static final long EDGES = 4 * 22 * 23 * 23 * 23;

    @TempDir
    Path folder;

    private final List<IdRange> written = new ArrayList<>();

    @Test
    void anInterruptedExportNeverLooksCompleteAndGoesOnWhereItWas() throws IOException, SQLException {
        Path output = folder.resolve("graph");
        try (NumberedGraph graph = KeptGraphs.of(RACKS, folder)) {
            assertThatThrownBy(() -> export(graph, 3, EDGES)).hasRootCauseMessage("the disk is full");
            assertThat(output.toFile().list()).containsExactly("unfinished");
            List<IdRange> before = List.copyOf(written);
            written.clear();
            // As if the machine had lost power before the second stretch was on its disk.
            Files.write(
                    output.resolve("unfinished/edges-%013d.parquet.partial"
                            .formatted(before.get(1).first())),
                    new byte[1]);

            assertThat(export(graph, Integer.MAX_VALUE, EDGES).complete()).isTrue();

            assertThat(written)
                    .contains(before.get(1))
                    .noneMatch(before.get(0)::overlaps)
                    .noneMatch(before.get(2)::overlaps);
            assertThat(DuckDb.query(output, "select count(*), count(distinct id) from states"))
                    .containsExactly("279841|279841");
            assertThat(DuckDb.query(output, "select count(*) from edges")).containsExactly(Long.toString(EDGES));
        }
    }

    @Test
    void aCompleteExportIsWrittenAgainOnlyIfItIsDamaged() throws IOException {
        Path file = folder.resolve("graph/states/0000000000000.parquet");
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(graph, 1, 9);
            byte[] bytes = Files.readAllBytes(file);
            written.clear();

            assertThat(export(graph, 0, 9)).isEqualTo(new ParquetExport.Written(8, 9, true));
            Files.write(file, new byte[bytes.length]);
            export(graph, 1, 9);

            assertThat(file).hasBinaryContent(bytes);
        }
    }

    @Test
    void edgesThatDifferFromTheChecksGetNoManifest() {
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            assertThatThrownBy(() -> export(graph, 1, 10)).hasMessageContaining("its check reported 10");
        }
        assertThat(folder.resolve("graph/manifest.json")).doesNotExist();
    }

    /** The disk is full once so many stretches are written. */
    private ParquetExport.Written export(NumberedGraph graph, int mostStretches, long edges) throws IOException {
        StretchWriter real = new GraphStretches(graph);
        StretchWriter failing = Reflection.newProxy(StretchWriter.class, (_, method, arguments) -> {
            if (method.getName().equals("write")) {
                if (written.size() == mostStretches) {
                    throw new IOException("the disk is full");
                }
                written.add((IdRange) arguments[0]);
            }
            return method.invoke(real, arguments);
        });
        return new ParquetExport(
                        new ExportFolder(folder.resolve("graph")),
                        failing,
                        new IdRange(0, graph.states()),
                        1,
                        new ExportWatch(_ -> {}))
                .run(OptionalLong.of(edges));
    }
}
