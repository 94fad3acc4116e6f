package org.reachline.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.tools.bench.NightBench.Start;
import org.reachline.tools.generate.Generator;
import org.reachline.tools.generate.family.LineClass;

final class BenchTest {
    private static final FaultPlan NO_FAULT = new FaultPlan(null, Duration.ZERO, null);
    private static final Setup LOCAL = new Setup(
            List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-XX:TieredStopAtLevel=1",
                    "-cp",
                    System.getProperty("java.class.path"),
                    "org.reachline.cli.Main"),
            null,
            0,
            2,
            "512M",
            List.of());

    private final StringWriter output = new StringWriter();

    @TempDir
    private Path folder;

    @Test
    void aWarmNightAndOneOfItsClassesAreCheckedAgainstTheSavedRunWithoutReuse() throws IOException {
        Generator.night(Generator.Plant.LINES, 20_000, true, 2, 1, folder);

        assertThat(night(Start.NO_REUSE, List.of())).endsWith("0 right, 0 wrong, 2 unchecked, 0 missing");
        assertThat(night(Start.WARM, List.of()))
                .startsWith("warm night of 2 revisions: wall")
                .endsWith("2 right, 0 wrong, 1 unchecked, 0 missing");
        assertThat(night(Start.COLD, List.of(LineClass.SHARED))).endsWith("2 right, 0 wrong, 0 unchecked, 0 missing");
    }

    @Test
    void aNightWithoutAManifestMayHaveInvalidRevisions() throws IOException {
        writeNight(pusher(), pusher(), "module {");

        assertThat(night(Start.COLD, List.of())).endsWith("0 right, 0 wrong, 2 unchecked, 0 missing");
        assertThat(night(Start.WARM, List.of())).endsWith("2 right, 0 wrong, 1 unchecked, 0 missing");
        assertThat(output.toString()).contains("median", "p99", "invalid revisions: 1");
    }

    @Test
    void aRevisionIsWrongIfOnlyOneOfItsAnswersCallsItInvalid() throws IOException {
        writeNight(pusher(), pusher(), "module {");
        Files.writeString(folder.resolve("answers.jsonl"), """
                {"model": "r001/main.tnces", "status": "invalid"}
                {"model": "r002/main.tnces", "states": 8, "edges": 9, "deadlock": true}
                """);

        assertThat(night(Start.COLD, List.of())).endsWith("0 right, 2 wrong, 0 unchecked, 0 missing");
    }

    @ParameterizedTest
    @CsvSource({"true, 2 right", "false, 1 wrong"})
    void theVerdictsOnPropertiesAreComparedToo(boolean holds, String outcome) throws IOException {
        String model = pusher() + "\nproperty wears_out : EF ctl.worn\n";
        writeNight(model, model, model);
        Files.writeString(folder.resolve("answers.jsonl"), """
                {"model": "r001/main.tnces", "states": 8, "deadlock": true, "properties": [{"name": "wears_out", "holds": %s}]}
                {"model": "r002/main.tnces", "states": 8, "deadlock": true}
                """.formatted(holds));

        assertThat(night(Start.COLD, List.of())).contains(outcome);
    }

    @Test
    void anInvalidBaseIsAMissingAnswer() throws IOException {
        writeNight("module {", pusher(), pusher());

        assertThat(night(Start.WARM, List.of())).endsWith("2 unchecked, 1 missing");
    }

    @Test
    void aFileThatTheNightLacksIsRefused() throws IOException {
        writeNight(pusher(), pusher(), pusher());

        assertThatThrownBy(() -> night(Start.COLD, List.of(LineClass.SLOW)))
                .hasMessageEndingWith("only-slow.tnces does not exist");
    }

    @ParameterizedTest
    @CsvSource({"8, 9, true, false", "7, 9, true, true", "8, 10, true, true", "8, 9, false, true"})
    void anAnswerIsWrongIfAnyFigureDiffers(int states, int edges, boolean deadlock, boolean wrong) throws Exception {
        Path model = Files.writeString(folder.resolve("pusher.tnces"), pusher());
        Path answers = Files.writeString(
                folder.resolve("answers.jsonl"),
                "{\"model\": \"pusher.tnces\", \"states\": %s, \"edges\": %s, \"deadlock\": %s}\n"
                        .formatted(states, edges, deadlock));

        AnswerAudit audit = new ModelBench(model, LOCAL, SavedAnswers.read(answers, false), new PrintWriter(output))
                .run(1, false, new PeerPlan(List.of(PeerPlan.Kind.LTSMIN), 0), NO_FAULT);

        assertThat(audit.foundWrong()).isEqualTo(wrong);
        assertThat(output.toString()).contains("reads only PNML");
        assertThat(lastLine()).startsWith("pusher.tnces: 8 states").contains("M states/s");
    }

    @Test
    void aModelWithNoVerdictGetsNoFigures() throws Exception {
        Path model = Files.writeString(folder.resolve("bad.tnces"), "module {");

        AnswerAudit audit = new ModelBench(model, LOCAL, SavedAnswers.none(), new PrintWriter(output))
                .run(1, true, new PeerPlan(List.of(), 0), NO_FAULT);

        assertThat(audit.foundMissing()).isTrue();
        assertThat(lastLine()).isEqualTo("bad.tnces: answers: 0 right, 0 wrong, 0 unchecked, 1 missing");
    }

    private void writeNight(String base, String first, String second) throws IOException {
        for (var model : Map.of("base", base, "r001", first, "r002", second).entrySet()) {
            Path files = Files.createDirectory(folder.resolve(model.getKey()));
            Files.writeString(files.resolve("main.tnces"), model.getValue());
        }
    }

    private String night(Start start, List<LineClass> classes) throws IOException {
        SavedAnswers saved = SavedAnswers.read(folder.resolve("answers.jsonl"), true);
        new NightBench(folder, start, LOCAL, saved, new PrintWriter(output)).run(2, classes);
        return lastLine();
    }

    private String lastLine() {
        return output.toString().lines().toList().getLast();
    }

    private static String pusher() throws IOException {
        return Files.readString(Path.of("../examples/pusher.tnces"));
    }
}
