package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.testing.ExtremeModels;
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

    @ParameterizedTest
    @ValueSource(strings = {"graph.aut", "graph.dot"})
    void aModelWhoseOwnPropertyFailsIsExported(String file) throws IOException {
        export(ExtremeModels.oven(3, 0) + "property p : oven.working leads to oven.done within 2", file)
                .expect(0);

        assertThat(outputs.resolve(file)).content().contains("wait 3, fire oven.finish");
    }

    @Test
    void writesEveryEdgeWithItsLabel() throws IOException {
        export(Models.PUSHER, "graph.aut").expect(0);

        assertThat(Files.readAllLines(outputs.resolve("graph.aut")))
                .hasSize(10)
                .startsWith("des (0, 9, 8)", "(0, \"wait 0, fire ctl.go cyl.start\", 7)")
                .contains("(5, \"wait 0, switch derate\", 4)");
    }

    @Test
    void dotShowsStatesAndMarksTheDeadlock() throws IOException {
        export(Models.PUSHER, "graph.dot").expect(0);

        List<String> lines = Files.readAllLines(outputs.resolve("graph.dot"));
        assertThat(lines).filteredOn(line -> line.contains(" -> ")).hasSize(9);
        assertThat(lines)
                .filteredOn(line -> line.contains("color=red"))
                .containsExactly("  1 [label=\"Slow\\nctl.worn\\ncyl.extended\", color=red];");
    }

    @Test
    void aModelWithoutAVerdictLeavesTheOldFileAndNoOther() throws IOException {
        Path old = Files.writeString(outputs.resolve("graph.aut"), "des (0, 0, 1)");

        export(
                        "module Tap { place sink  transition drip : -> sink } configuration Only { instance tap : Tap }",
                        "graph.aut")
                .expect(3);

        try (Stream<Path> files = Files.list(outputs)) {
            assertThat(files).containsExactly(old);
        }
        assertThat(old).hasContent("des (0, 0, 1)");
    }

    @Test
    void anUnknownExtensionIsRefusedUnlessTheFormatIsGiven() throws IOException {
        assertThat(export(Models.PUSHER, "graph.svg").expect(2).err()).contains("does not write .svg files");
        assertThat(outputs).isEmptyDirectory();

        export(Models.PUSHER, "graph.txt", "--format=aut").expect(0);
        assertThat(outputs.resolve("graph.txt")).content().startsWith("des (0, 9, 8)");
    }

    @Test
    void aNameThatEndsInGzIsGzipped() throws IOException {
        export(Models.PUSHER, "graph.dot").expect(0);
        export(Models.PUSHER, "graph.dot.gz").expect(0);

        try (InputStream unzipped = new GZIPInputStream(Files.newInputStream(outputs.resolve("graph.dot.gz")))) {
            assertThat(unzipped).hasBinaryContent(Files.readAllBytes(outputs.resolve("graph.dot")));
        }
    }

    @Test
    void statesAreMarkedWithTheirFindings() throws IOException {
        Path table = outputs.resolve("states.tsv");

        export("""
                module Gate { place idle = 1, jammed, crushed  invariant whole : not crushed
                  transition jam : idle -> jammed  transition crush : idle -> 2 * crushed }
                configuration C { instance gate : Gate }
                switch retry : C -> C when gate.jammed keep gate
                """, "graph.dot", "--markings=" + table).expect(0);

        assertThat(Files.readAllLines(table))
                .containsExactly(
                        "state\tconfiguration\tmarking\tfindings",
                        "0\tC\tgate.idle\t",
                        "1\tC\t2*gate.crushed\tdeadlock, invariant gate.whole",
                        "2\tC\tgate.jammed\tproperty no_standstill");
        assertThat(Files.readAllLines(outputs.resolve("graph.dot")))
                .contains(
                        "  2 [label=\"C\\ngate.jammed\", xlabel=\"property no_standstill\", color=orange];",
                        "  1 [label=\"C\\n2*gate.crushed\", xlabel=\"invariant gate.whole\", color=red];");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "} configuration C { instance gate : Gate } rare gate.retry  property opens : gate.closed leads to gate.closed",
                "rare retry  property opens : closed leads to closed } configuration C { instance gate : Gate }"
            })
    void aStateWithoutAFairPathIsMarked(String rest) throws IOException {
        assertThat(markings("""
                module Gate { place closed = 1, stuck  transition tick : closed[1, 6] -> closed
                  transition jam : closed[5, 6] -> stuck  transition retry : stuck[2, inf] -> stuck
                """ + rest)).containsExactly("gate.closed\t", "gate.stuck\tproperty fair_path_exists");
    }

    @Test
    void aStateIsMarkedIfAStepFromItLosesAnEvent() throws IOException {
        assertThat(markings("""
                module Feeder { output event put = give  place left = 2  transition give : left[1, 3] -> }
                module Shelf { input required event put  place room = 1  transition take : room -> on put }
                configuration C { instance f : Feeder  instance s : Shelf  connect f.put -> s.put }
                allow deadlock in C
                """))
                .containsExactlyInAnyOrder("2*f.left s.room\t", "f.left\tproperty no_event_lost", "\tplanned end");
    }

    @ParameterizedTest
    @CsvSource({"export,-o,g.aut", "query,--json,0 == 1", "replay,--finding,deadlock"})
    void aJobRefusesOtherOptionsForItsControllers(String command, String option, String word) {
        for (String given : List.of(
                "--range=N=0..3", "--trigger=PART", "--io=IX", "--anytime=INIT", "--application=A", "--library=.")) {
            assertThat(CommandRun.of(command, "--job=j", given, option, word)
                            .expect(2)
                            .err())
                    .contains("a job keeps its own --library");
        }
    }

    /** Returns the marking and the findings of each state. */
    private List<String> markings(String text) throws IOException {
        Path table = outputs.resolve("states.tsv");
        export(text, "graph.dot", "--markings=" + table).expect(0);
        return Files.readAllLines(table).stream()
                .skip(1)
                .map(line -> line.split("\t", 3)[2])
                .toList();
    }

    @Test
    void whatTheModelAllowsIsNotMarkedAsAFinding() throws IOException {
        Path table = outputs.resolve("states.tsv");

        export("""
                module Gate { place idle = 1, jammed, done  transition jam : idle -> jammed  transition go : idle -> done }
                configuration Run { instance gate : Gate }
                configuration Manual extends Run { }  configuration Off { }
                initial Run  allow deadlock in Off  allow no_standstill in Manual
                switch stop : Run -> Off when gate.done
                switch help : Run -> Manual when gate.jammed keep gate  switch retry : Manual -> Manual keep gate
                """, "graph.dot", "--markings=" + table).expect(0);

        assertThat(Files.readAllLines(table))
                .map(line -> line.substring(line.indexOf('\t') + 1))
                .contains(
                        "Run\tgate.jammed\tproperty no_standstill",
                        "Run\tgate.done\t",
                        "Manual\tgate.jammed\t",
                        "Off\t\tplanned end");
        assertThat(outputs.resolve("graph.dot")).content().doesNotContain("color=red");
    }

    @Test
    void theNextExportDeletesWhatAKilledOneHasLeftButNotWhatAnotherIsWriting() throws IOException {
        Files.writeString(outputs.resolve("graph.aut.1234.reachline.partial"), "des");
        Path busy = Files.writeString(outputs.resolve("graph.aut.5678.reachline.partial"), "des");

        try (FileChannel writer = FileChannel.open(busy, StandardOpenOption.WRITE);
                FileLock _ = writer.lock()) {
            export(Models.PUSHER, "graph.aut").expect(0);
        }

        assertThat(outputs.toFile().list())
                .containsExactlyInAnyOrder("graph.aut", busy.getFileName().toString());
    }

    @Test
    void aGraphOfLongTimersWithTooManyEdgesIsRefusedWithItsSize() throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), """
                module Robot { place idle = 1, busy
                  transition go : idle[0, 2000000000] -> busy  transition end : busy[1000000000, 2147483647] -> idle }
                configuration Line { instance a : Robot  instance b : Robot }
                """);

        CommandRun run = CommandRun.of(
                "export", model, "--data", folder.resolve("data"), "--memory", "64m", "-o", outputs.resolve("a.aut"));

        assertThat(run.expect(3).err()).contains("16,589,934,592 states and 26,108,273,939,444,710,402 edges");
        assertThat(outputs).isEmptyDirectory();
    }

    /** The limit ends a count of zones. With a count that is stored, the export must refuse by itself. */
    @Test
    void aGraphOfZonesWithTooManyStatesIsRefusedWithItsSize() throws IOException {
        String text = """
                module Robot { place idle = 1, busy
                  transition go : idle[0, 2000] -> busy  transition end : busy[1000, 3000] -> idle }
                configuration Line { instance a : Robot  instance b : Robot }
                """;

        assertThat(export(text, "graph.aut").expect(3).err()).contains("has 20,004 states, which is more than");
        assertThat(export(text, "graph.aut", "--method", "zones").expect(3).err())
                .contains("configuration Line: a configuration has 20,004 states, which is more than");

        CommandRun.of("check", folder.resolve("model.tnces"), "--data", folder.resolve("data"))
                .expect(0);
        assertThat(export(text, "graph.aut").expect(3).err()).contains("has 20,004 states, which is more than");
        // A composition counts past the limit, so the export itself refuses.
        assertThat(export(text, "graph.aut", "--method", "compose").expect(3).err())
                .contains("configuration Line has 20,004 states, which is more than");
        assertThat(outputs).isEmptyDirectory();
    }

    private CommandRun export(String text, String output, String... options) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), text);
        Object[] command = {
            "export", model, "--data", folder.resolve("data"), "--max-states", "1e4", "-o", outputs.resolve(output)
        };
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }
}
