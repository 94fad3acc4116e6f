package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.language.Sources;
import org.reachline.testing.Models;
import org.reachline.testing.ReservedPorts;

/** What {@code --set} does. */
final class SetConstantsTest {
    /** Has twice as many states as {@code trays}, and one more. */
    private static final String MAGAZINE = """
            constant trays = 1
            constant parts = 2 * trays
            module Magazine { place stock = parts  transition take : stock[1, inf] -> }
            configuration Line { instance m : Magazine }
            """;

    @TempDir
    Path folder;

    private Path model;

    @BeforeEach
    void writeModel() throws IOException {
        model = Files.writeString(folder.resolve("line.tnces"), MAGAZINE);
    }

    @Test
    void aConstantAndThoseThatUseItChangeForEveryCommand() throws IOException {
        Path traces = folder.resolve("traces");
        Path graph = folder.resolve("graph.aut");

        assertThat(run("check", "--json").expect(1).out()).contains("\"states\":3,");
        assertThat(run("check", "--json", "--set=trays=3", "--traces=" + traces)
                        .expect(1)
                        .out())
                .contains("\"states\":7,");
        assertThat(run("query", "m.stock", "--json", "--set=trays=3").expect(0).out())
                .contains("\"states\":6");
        run("export", "--set=parts=4", "-o", graph.toString()).expect(0);
        assertThat(Files.readAllLines(graph).getFirst()).containsIgnoringWhitespaces("des (0, 4, 5)");
        try (var files = Files.list(traces)) {
            Path trace = files.findFirst().orElseThrow();
            CommandRun.of("replay", model, trace, "--set=trays=3").expect(0);
            CommandRun.of("replay", model, trace).expect(1);
        }
    }

    @Test
    void theOldModelGetsTheConstantsThatItHas() throws IOException {
        Path old = Files.writeString(folder.resolve("old.tnces"), MAGAZINE);
        Files.writeString(model, MAGAZINE + "constant spare = 0");

        assertThat(run("check", "--json", "--against=" + old, "--set=trays=3", "--set=spare=5")
                        .expect(1)
                        .out())
                .contains("\"modules\":[]", "added constant spare = 5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            tray=2           | line.tnces: cannot set 'tray': the model has no such constant; did you mean 'trays'?
            trays            | --set takes NAME=VALUE
            trays=-1         | --set takes NAME=VALUE
            trays=2147483648 | --set takes NAME=VALUE
            trays=2147483647 | line.tnces:2:18: this number comes to 4294967294
            parts=2          | --set names parts twice
            """)
    void aBadValueIsRefused(String setting, String message) {
        CommandRun refused = setting.startsWith("parts")
                ? run("check", "--set=" + setting, "--set=" + setting)
                : run("check", "--set=" + setting);

        assertThat(refused.expect(2).out() + refused.err()).contains(message);
    }

    @Test
    void theValuesBelongToTheIdentityOfAJob() {
        Sources plain = Models.sources(MAGAZINE);
        Sources set = plain.withConstants(Map.of("trays", 3));

        assertThat(PackedSources.of(set).unpack()).isEqualTo(set);
        assertThat(PackedSources.of(set).fingerprint())
                .isNotEqualTo(PackedSources.of(plain).fingerprint())
                .isNotEqualTo(PackedSources.of(plain.withConstants(Map.of("trays", 4)))
                        .fingerprint());
    }

    @Test
    void aQueryCannotChangeWhatItsJobHasSet(@TempDir Path home) throws Exception {
        Path model = Files.writeString(
                home.resolve("m.tnces"),
                "constant n = 1  module M { place a = n, b  transition t : a -> b } configuration C { instance m : M }");
        String cluster = "--cluster=" + home.resolve("cluster/cluster.json");
        try {
            CommandRun.clusterUp(home, 1, ReservedPorts.take(2)).expect(0);
            String job = CommandRun.of("submit", cluster, "--set=n=3", model)
                    .expect(0)
                    .out()
                    .strip();

            assertThat(CommandRun.of("query", cluster, "--job", job, "--set=n=3", "m.b")
                            .expect(0)
                            .out())
                    .contains("3 of 4");
            assertThat(CommandRun.of("query", cluster, "--job", job, "--set=n=5", "m.b")
                            .expect(2)
                            .err())
                    .contains("n=3");
        } finally {
            CommandRun.reachline(home, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    @Test
    void theResultOfAJobShowsATimeAsItWasWrittenAndItsJsonAlsoInUnits(@TempDir Path home) throws Exception {
        Path model = Files.writeString(
                home.resolve("m.tnces"),
                "unit 100ms  constant bakeTime = 30s  module M { place a = 1  transition t : a[bakeTime, inf] -> a } configuration C { instance m : M }");
        String cluster = "--cluster=" + home.resolve("cluster/cluster.json");
        try {
            CommandRun.clusterUp(home, 1, ReservedPorts.take(2)).expect(0);
            String job = CommandRun.of("submit", cluster, "--set=bakeTime=50s", "--against", model, model)
                    .expect(0)
                    .out()
                    .strip();

            assertThat(CommandRun.of("result", cluster, "--wait", job).expect(0).out())
                    .contains("With bakeTime=50s");
            assertThat(CommandRun.of("result", cluster, "--json", job).expect(0).out())
                    .contains("\"constants\":{\"bakeTime\":500}", "\"times\":{\"bakeTime\":\"50s\"}");
            assertThat(CommandRun.of("status", cluster).expect(0).out())
                    .contains("--set bakeTime=50s --against " + model);
        } finally {
            CommandRun.reachline(home, "cluster", "down", "--data", "cluster").expect(0);
        }
    }

    private CommandRun run(String command, String... options) {
        Object[] start = {command, model, "--data=" + folder.resolve("data"), "--threads=1"};
        return CommandRun.of(ObjectArrays.concat(start, options, Object.class));
    }
}
