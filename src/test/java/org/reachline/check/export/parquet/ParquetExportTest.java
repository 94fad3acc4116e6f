package org.reachline.check.export.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    private static final IdRange FIRST_HALF = new IdRange(0, 4);
    private static final IdRange SECOND_HALF = new IdRange(4, 8);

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
    void aUsersFileOfAListedTablesSizeStays() throws IOException {
        Path file = folder.resolve("graph/states/0000000000000.parquet");
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(graph, 1, 9);
            String table = Files.readString(file, ISO_8859_1);
            for (String own :
                    List.of("x".repeat(table.length()), table.replace("reachline.graph", "another.program"))) {
                Files.writeString(file, own, ISO_8859_1);

                assertThatThrownBy(() -> export(graph, Integer.MAX_VALUE, 9))
                        .hasMessageContaining("is no file of an export");

                assertThat(file).hasBinaryContent(own.getBytes(ISO_8859_1));
            }
        }
    }

    @Test
    void anotherProgramsUnreadableFileUnderAListedNameStays() throws IOException {
        Path file = folder.resolve("graph/states/0000000000000.parquet");
        String foreign = "PAR1, and the first rows of a table whose writer was interrupted";
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(graph, 1, 9);
            Files.writeString(file, foreign, ISO_8859_1);

            Throwable refusal = catchThrowable(() -> export(graph, Integer.MAX_VALUE, 9));

            assertThat(Files.readString(file, ISO_8859_1).equals(foreign))
                    .as("the other program's file is still there")
                    .isTrue();
            assertThat(refusal).hasMessageContaining("is no file of an export");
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

    @Test
    void aRepeatedPartLeavesWholeWhatAnotherHasCompletedMeanwhile() throws IOException, SQLException {
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            StretchWriter writer = new GraphStretches(graph);
            export(writer, FIRST_HALF, new ExportWatch(_ -> {}));
            AtomicBoolean overtaken = new AtomicBoolean();
            StretchWriter paused = Reflection.newProxy(StretchWriter.class, (_, method, arguments) -> {
                if (method.getName().equals("graph") && !overtaken.getAndSet(true)) {
                    assertThat(export(writer, SECOND_HALF, new ExportWatch(_ -> {}))
                                    .complete())
                            .isTrue();
                }
                return method.invoke(writer, arguments);
            });

            assertThat(export(paused, FIRST_HALF, new ExportWatch(_ -> {})).complete())
                    .isTrue();
        }
        assertHoldsOnlyThePusher();
    }

    @Test
    void aRepeatedPartLeavesTheStepsWhileItIsNotItsTurn() throws IOException {
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            StretchWriter writer = new GraphStretches(graph);
            export(writer, FIRST_HALF, new ExportWatch(_ -> {}));

            export(
                    writer,
                    FIRST_HALF,
                    new ExportWatch(_ ->
                            assertThat(folder.resolve("graph/steps.parquet")).exists()));
        }
    }

    @Test
    void noFlippedBitOfAReceiptIsBelieved() throws IOException, SQLException {
        Path receipt = folder.resolve("graph/unfinished/0000000000000.json");
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(new GraphStretches(graph), FIRST_HALF, new ExportWatch(_ -> {}));
            byte[] bytes = Files.readAllBytes(receipt);
            for (int index = bytes.length - 1; index >= 0; index--) {
                bytes[index] ^= 1;
                Files.write(receipt, bytes);
                bytes[index] ^= 1;

                assertThat(new ExportFolder(folder.resolve("graph")).receipts()).isEmpty();
            }
            export(graph, 1, 9);
        }
        assertHoldsOnlyThePusher();
    }

    @Test
    void eachWrongNumberOfAManifestIsMended() throws IOException {
        Path manifest = folder.resolve("graph/manifest.json");
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(graph, 1, 9);
            String right = Files.readString(manifest);
            for (Matcher number = Pattern.compile("\":(?=\\d)").matcher(right); number.find(); ) {
                Files.writeString(manifest, new StringBuilder(right).insert(number.end(), 1));

                export(graph, Integer.MAX_VALUE, 9);

                assertThat(manifest).hasContent(right);
            }
        }
    }

    @Test
    void anEarlierExportGoesOnlyForOneThatIsWritten() throws IOException, SQLException {
        try (NumberedGraph small = KeptGraphs.of(Models.PUSHER, folder);
                NumberedGraph large = KeptGraphs.of(RACKS, folder)) {
            ExportWatch fullDisk = new ExportWatch(_ -> {}, _ -> 0);
            export(small, 1, 9);

            assertThatThrownBy(() -> export(large, 3, EDGES)).hasRootCauseMessage("the disk is full");
            assertThat(export(small, written.size(), 9).complete()).isTrue();
            assertThatThrownBy(() -> export(new GraphStretches(large), new IdRange(0, large.states()), fullDisk))
                    .hasMessageContaining("has room for only");
            assertHoldsOnlyThePusher();

            export(large, Integer.MAX_VALUE, EDGES);
            assertThatThrownBy(() -> export(new GraphStretches(small), new IdRange(0, small.states()), fullDisk))
                    .hasMessageContaining("has room for only");
            assertThat(export(large, written.size(), EDGES).complete()).isTrue();
        }
    }

    @Test
    void anExportThatCannotFitLeavesTheEarlierOneThoughItsEstimateFits() throws IOException, SQLException {
        try (NumberedGraph small = KeptGraphs.of(Models.PUSHER, folder);
                NumberedGraph large = KeptGraphs.of(RACKS, folder)) {
            export(small, 1, 9);
            StretchWriter real = new GraphStretches(large);
            StretchWriter tooLarge =
                    Reflection.newProxy(StretchWriter.class, (_, method, arguments) -> switch (method.getName()) {
                        case "write" -> throw new IOException("No space left on device");
                        case "estimateBytes" -> 1L;
                        default -> method.invoke(real, arguments);
                    });

            assertThatThrownBy(() -> export(tooLarge, new IdRange(0, large.states()), new ExportWatch(_ -> {}, _ -> 0)))
                    .hasMessageFindingMatch("No space left|has room for only");
        }
        assertThat(folder.resolve("graph/manifest.json"))
                .as("the manifest of either export")
                .exists();
        assertHoldsOnlyThePusher();
    }

    @ParameterizedTest
    @CsvSource({"states/0000000000000.parquet, parquet", "edges/0000000000000.parquet, csv", "steps.parquet, parquet"})
    void aUsersFileInPlaceOfAListedTableStays(String table, String format) throws IOException, SQLException {
        Path file = folder.resolve("graph").resolve(table);
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            // First a receipt lists the tables, and then the manifest.
            for (IdRange share : List.of(FIRST_HALF, new IdRange(0, graph.states()))) {
                export(new GraphStretches(graph), share, new ExportWatch(_ -> {}));
                DuckDb.query("copy (select 'mine' as note) to '%s' (format %s); select 1".formatted(file, format));
                byte[] own = Files.readAllBytes(file);

                assertThatThrownBy(() -> export(graph, Integer.MAX_VALUE, 9))
                        .hasMessageContaining(table + " is no file of an export");

                assertThat(file).hasBinaryContent(own);
                Files.delete(file);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"states/0000000000000.parquet", "edges/0000000000000.parquet", "steps.parquet"})
    void aDamagedTableIsReplacedOnlyIfAnExportWroteIt(String table) throws IOException, SQLException {
        Path file = folder.resolve("graph").resolve(table);
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder);
                NumberedGraph other = KeptGraphs.of(RACKS.replace("22", "1"), folder)) {
            export(graph, 1, 9);
            byte[] own = Files.readAllBytes(file);
            Path copy = folder.resolve("copy.parquet");
            DuckDb.query("copy (from '%s') to '%s' (compression zstd); select 1".formatted(file, copy));
            byte[] cutShort = Arrays.copyOf(Files.readAllBytes(copy), 100);
            byte[] padded = Arrays.copyOf(cutShort, own.length);
            byte[] headless = padded.clone();
            Arrays.fill(headless, 0, 64, (byte) 0);
            for (byte[] foreign : List.of(cutShort, padded, headless)) {
                Files.write(file, foreign);

                assertThatThrownBy(() -> export(graph, Integer.MAX_VALUE, 9))
                        .hasMessageContaining(table + " is no file of an export");

                assertThat(file).hasBinaryContent(foreign);
            }
            Files.write(file, Arrays.copyOf(own, cutShort.length));

            assertThat(export(other, Integer.MAX_VALUE, 32).complete()).isTrue();
        }
    }

    @Test
    void anExportWhoseManifestHasNoHeadsIsReplaced() throws IOException {
        Path manifest = folder.resolve("graph/manifest.json");
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(graph, 1, 9);
            String present = Files.readString(manifest);
            Files.writeString(
                    manifest, present.replaceAll(",\"head\":\"\\w+\"", "").replace("\"version\":2", "\"version\":1"));

            export(graph, 2, 9);

            assertThat(written).hasSize(2);
            assertThat(manifest).hasContent(present);
        }
    }

    @Test
    void aTableThatIsCutShortOrPaddedIsWrittenAgain() throws IOException {
        Path file = folder.resolve("graph/states/0000000000000.parquet");
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            export(graph, 1, 9);
            byte[] bytes = Files.readAllBytes(file);
            for (int length : List.of(0, 1, 4, 5, bytes.length / 2, bytes.length - 1, bytes.length + 1)) {
                Files.write(file, Arrays.copyOf(bytes, length));

                export(graph, Integer.MAX_VALUE, 9);

                assertThat(file).hasBinaryContent(bytes);
            }
        }
    }

    private void assertHoldsOnlyThePusher() throws SQLException {
        assertThat(folder.resolve("graph").toFile().list())
                .containsExactlyInAnyOrder("states", "edges", "steps.parquet", "manifest.json");
        assertThat(DuckDb.query(
                        folder.resolve("graph"),
                        "select count(*) from edges join steps using (step) join states on target = id"))
                .containsExactly("9");
    }

    private ParquetExport.Written export(StretchWriter writer, IdRange share, ExportWatch watch) throws IOException {
        return new ParquetExport(new ExportFolder(folder.resolve("graph")), writer, share, 1, watch)
                .run(OptionalLong.empty());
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
