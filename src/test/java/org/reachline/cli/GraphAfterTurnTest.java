package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kept graphs and exports of a line whose search begins with diagrams, and ends only by turning to zones. */
final class GraphAfterTurnTest {
    /** The lamp's exact loop speaks against zones, but is never entered. */
    private static final String LINE = """
            module Robot(lo, hi) { place idle = 1, busy
              transition go : idle[0, 900] -> busy  transition end : busy[lo, hi] -> idle }
            module Lamp { place lit  transition blink : lit[5, 5] -> lit }
            configuration Line { instance a : Robot(1000, 1300)  instance b : Robot(1700, 2100)
              instance c : Robot(2300, 2900)  instance d : Robot(400, 500)  instance lamp : Lamp }
            """;

    @TempDir
    Path folder;

    @Test
    void theKeptGraphServesANewProperty() throws IOException {
        JsonNode kept = resultOf(run("check", LINE, "--json", "--keep-graph"));
        JsonNode later = resultOf(run("check", LINE + "property stroke : a.go leads to a.end within 1300", "--json"));

        assertThat(kept.path("work").has("graph_missing")).isFalse();
        assertThat(later.path("states")).isEqualTo(kept.path("states"));
        assertThat(later.path("properties").findValue("value").asLong()).isEqualTo(1_300);
        assertThat(later.path("work").path("explored_states").asLong()).isZero();
    }

    @Test
    void aGraphOfForcedZonesIsKeptAlsoWhereTimersAreShort() throws IOException {
        String line = """
                module Robot { place idle = 1, busy  transition go : idle[0, 9] -> busy  transition end : busy[10, 13] -> idle }
                configuration Line { instance a : Robot  instance b : Robot }
                """;

        JsonNode kept = resultOf(run("check", line, "--json", "--keep-graph", "--method", "zones"));
        JsonNode later = resultOf(run("check", line + "property stroke : a.go leads to a.end within 13", "--json"));

        assertThat(kept.path("work").has("graph_missing"))
                .as("the graph is missing")
                .isFalse();
        assertThat(later.path("states")).isEqualTo(kept.path("states"));
        assertThat(later.path("properties").findValue("value").asLong()).isEqualTo(13);

        JsonNode again = resultOf(run("check", line, "--json", "--keep-graph"));
        assertThat(again.path("work").has("graph_missing")).isFalse();
        assertThat(again.path("work").path("explored_states").asLong()).isZero();

        Path file = folder.resolve("short.aut");
        run("export", line, "-o", file).expect(0);
        assertThat(Files.readAllLines(file).getFirst()).endsWith(" " + kept.path("states") + ")");
    }

    @Test
    void anExportIsRefusedWithTheSizeOfTheGraph() throws IOException {
        assertThat(run("export", LINE, "-o", folder.resolve("line.aut"))
                        .expect(3)
                        .err())
                .contains("124,123,923,216 states and 73,619,777,409,664 edges");
    }

    private static JsonNode resultOf(CommandRun run) throws IOException {
        return new ObjectMapper().readTree(run.expect(0).out());
    }

    private CommandRun run(String command, String text, Object... options) throws IOException {
        Path model = Files.writeString(folder.resolve("line.tnces"), text);
        Object[] words = {command, model, "--data", folder.resolve("data"), "--threads", 1, "--memory", "1g"};
        return CommandRun.of(ObjectArrays.concat(words, options, Object.class));
    }
}
