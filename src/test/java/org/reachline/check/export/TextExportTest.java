package org.reachline.check.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.KeptGraphs;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

class TextExportTest {
    @TempDir
    Path folder;

    @Test
    void theTextDoesNotDependOnTheThreads() throws IOException {
        try (NumberedGraph graph = KeptGraphs.of(Models.PALLET_LOOP, folder)) {
            String text = export(graph, 1, OptionalLong.empty());
            long edges = text.lines().count() - 1;

            assertThat(graph.states()).isGreaterThan(10_000);
            assertThat(text).startsWith("des (0, " + edges + ", " + graph.states() + ")\n");
            assertThat(export(graph, 5, OptionalLong.of(edges))).isEqualTo(text);
        }
    }

    @Test
    void seededModelsHaveThePlainCountsOnAnyNumberOfThreads() throws IOException {
        for (int seed = 0; seed < 30; seed++) {
            try (NumberedGraph graph = KeptGraphs.of(RandomModels.draft(seed).text(), folder)) {
                List<Share> shares =
                        PlainExplorer.explore(Task.of(graph.model())).shares();
                long states = shares.stream()
                        .mapToLong(share -> share.states().longValue())
                        .sum();
                long edges = shares.stream()
                        .mapToLong(share -> share.edges().longValue())
                        .sum();

                String text = export(graph, 1, OptionalLong.of(edges));

                assertThat(text)
                        .as("seed %s", seed)
                        .startsWith("des (0, " + edges + ", " + states + ")\n")
                        .isEqualTo(export(graph, 3, OptionalLong.empty()));
                assertThat(text.lines().distinct()).hasSize((int) edges + 1);
            }
        }
    }

    @Test
    void theEdgesOfOneStateAreWrittenBeforeAllAreFound() {
        OutputStream full = new OutputStream() {
            private int room = 1 << 20;

            @Override
            public void write(int value) throws IOException {
                if (room-- == 0) {
                    throw new IOException("the disk is full");
                }
            }
        };

        try (NumberedGraph graph = KeptGraphs.of(ExtremeModels.oven(2_000_000_000, 0), folder)) {
            assertThatThrownBy(() -> new TextExport(graph, Marks.NONE, 2, new ExportWatch(_ -> {}))
                            .write(OptionalLong.of(2_000_000_004), TextExport.Format.AUT, full, null))
                    .hasRootCauseMessage("the disk is full");
        }
    }

    @Test
    void aStateWithMoreEdgesThanAChunkHasThemAllInOrder() throws IOException {
        try (NumberedGraph graph = KeptGraphs.of(ExtremeModels.oven(150_000, 0), folder)) {
            List<String> lines = export(graph, 2, OptionalLong.empty()).lines().toList();

            assertThat(lines).hasSize(150_005).startsWith("des (0, 150004, 3)", "(0, \"wait 1, fire oven.start\", 2)");
            assertThat(lines.stream().filter(line -> line.contains("abort")).toList())
                    .isEqualTo(IntStream.rangeClosed(0, 150_000)
                            .mapToObj("(2, \"wait %d, fire oven.abort\", 1)"::formatted)
                            .toList());
        }
    }

    @Test
    void statesHoldLargeNumbers() throws IOException {
        try (NumberedGraph graph = KeptGraphs.of("""
                module Heap { place full = 2147483647, left = 70000  transition take : left[2000000000, inf] + full -> }
                configuration Only { instance heap : Heap }
                """, folder)) {
            assertThat(export(graph, 2, OptionalLong.empty()))
                    .startsWith("des (0, 70000, 70001)\n(0, \"wait 2000000000, fire heap.take\", 70000)\n")
                    .endsWith("(70000, \"wait 2000000000, fire heap.take\", 69999)\n");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {8, 10})
    void edgesThatDifferFromTheChecksFailTheExport(long edges) {
        try (NumberedGraph graph = KeptGraphs.of(Models.PUSHER, folder)) {
            assertThatThrownBy(() -> export(graph, 1, OptionalLong.of(edges)))
                    .hasMessageContaining("its check reported");
        }
    }

    @Test
    void anExportThatTheDiskCannotHoldIsRefusedBeforeItBegins() {
        List<String> notes = new ArrayList<>();

        assertThatThrownBy(() -> new ExportWatch(notes::add).begin(5, 2_000_000_000_000_000_000L, folder))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("has room for only");
        assertThat(notes).containsExactly("writing 5 states, which with their edges take about 2,000,000,000.0 GB");
    }

    private static String export(NumberedGraph graph, int threads, OptionalLong edges) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new TextExport(graph, Marks.NONE, threads, new ExportWatch(_ -> {}))
                .write(edges, TextExport.Format.AUT, output, null);
        return output.toString(UTF_8);
    }
}
