package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.testing.Models;

class ExportCommandTest {
    @TempDir
    Path folder;

    @TempDir
    Path outputs;

    @Test
    void dotBreaksALongLabelIntoLines() throws IOException {
        String places = IntStream.range(0, 400)
                .mapToObj(n -> "transition follower_with_a_rather_long_name_number_%s : -> on e".formatted(n))
                .collect(Collectors.joining("\n"));
        export("""
                        module Source { place p = 1  transition t : p -> p  output event e = t }
                        module Sink { input event e  %s }
                        configuration C { instance a : Source  instance b : Sink  connect a.e -> b.e }
                        """.formatted(places), "graph.dot").expect(0);

        assertThat(outputs.resolve("graph.dot"))
                .content()
                .contains("number_399")
                .doesNotContainPattern("[^\\\\\\n]{200}");
    }

    @Test
    void writesEveryEdgeWithItsLabel() throws IOException {
        export(Models.PUSHER, "graph.aut").expect(0);

        assertThat(Files.readAllLines(outputs.resolve("graph.aut")))
                .hasSize(10)
                .startsWith("des (0, 9, 8)", "(0, \"wait 0, fire ctl.go cyl.start\", 1)")
                .contains("(3, \"wait 0, switch derate\", 4)");
    }

    @Test
    void dotShowsStatesAndMarksTheDeadlock() throws IOException {
        export(Models.PUSHER, "graph.dot").expect(0);

        List<String> lines = Files.readAllLines(outputs.resolve("graph.dot"));
        assertThat(lines).filteredOn(line -> line.contains(" -> ")).hasSize(9);
        assertThat(lines)
                .filteredOn(line -> line.contains("color=red"))
                .containsExactly("  7 [label=\"Slow\\nctl.worn\\ncyl.extended\", color=red];");
    }

    @Test
    void aModelWithoutAVerdictLeavesTheOldFileAndNoOther() throws IOException {
        Path old = Files.writeString(outputs.resolve("graph.aut"), "old");

        export(
                        "module Tap { place sink  transition drip : -> sink } configuration Only { instance tap : Tap }",
                        "graph.aut")
                .expect(3);

        try (Stream<Path> files = Files.list(outputs)) {
            assertThat(files).containsExactly(old);
        }
        assertThat(old).hasContent("old");
    }

    private Run export(String text, String output) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), text);
        return Run.of(
                "export",
                model,
                "--data",
                folder.resolve("data"),
                "--max-states",
                "1e4",
                "-o",
                outputs.resolve(output));
    }
}
