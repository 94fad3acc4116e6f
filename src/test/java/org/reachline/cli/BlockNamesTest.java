package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Formulas, traces, graphs and diagrams have a controller's own names, and no others. */
class BlockNamesTest {
    @TempDir
    Path folder;

    private BlockCommands commands;
    private Path door;

    @BeforeEach
    void start() throws IOException {
        commands = new BlockCommands(folder);
        door = new BlockXml("Door")
                .in("REQ OPEN", "KNOCK")
                .vars("Input", "OPEN BOOL")
                .vars("Output", "POS DINT")
                .state("Idle", "")
                .out("CNF POS")
                .state("Open", "POS := 70000;", "CNF")
                .state("Jammed", "POS := -2;")
                .go("Idle", "REQ[OPEN]", "Open")
                .go("Open", "REQ[POS > 0]", "Idle")
                .go("Open", "KNOCK", "Jammed")
                .write(folder, "fbt");
    }

    @Test
    void aTraceInJsonListsOnlyReactionsAndReplaysUnlessOneIsAltered() throws IOException {
        assertThat(commands.check(1, door, "--json", "--traces", folder.resolve("traces")))
                .contains("[\"Door: KNOCK: Open -> Jammed\"]")
                .doesNotContain("~");
        try (Stream<Path> traces = Files.list(folder.resolve("traces"))) {
            Path trace = traces.findFirst().orElseThrow();
            assertThat(CommandRun.of("replay", door, trace, "--instance", "Door")
                            .expect(0)
                            .out())
                    .contains("Idle -> Open");

            Files.writeString(trace, Files.readString(trace).replace("OPEN=TRUE", "OPEN=FALSE"));
            assertThat(CommandRun.of("replay", door, trace).expect(1).out()).contains("entry 2 is not an edge");
        }
    }

    @Test
    void aResultWithoutCountsNamesNoAuxiliaryPlace() throws IOException {
        Path pair = new BlockXml("Pair")
                .in("GO", "KNOCK")
                .block("a", "Door", "OPEN=TRUE")
                .block("b", "Door", "OPEN=TRUE")
                .wire("Event", "GO a.REQ", "a.CNF b.REQ", "KNOCK a.KNOCK", "KNOCK b.KNOCK")
                .write(folder, "fbt");

        assertThat(commands.check(1, pair, "--verdicts-only", "--json"))
                .contains("Pair.a.never_stops")
                .doesNotContain("~");
    }

    @Test
    void theAdviceOnAnUnfairLoopNamesAStepThatCanBeWritten() throws IOException {
        String plant = """
                import "Door.fbt"
                module Hand {
                  output event act = t  output condition up = high
                  place p = 1  place high = 1  place low
                  transition t : p[2, 2] -> p
                  transition fall : high[2, 2] -> low
                  transition rise : low[0, 0] -> high
                }
                configuration C {
                  instance plc : Door  instance hand : Hand
                  connect hand.act -> plc.REQ  connect hand.up -> plc.OPEN
                  property opens : hand.act leads to plc.ECC.Open
                }
                %s
                """;
        Path model = folder.resolve("main.tnces");

        assertThat(commands.check(1, Files.writeString(model, plant.formatted(""))))
                .contains("'fair plc.ECC.enters.Open' would exclude it")
                .doesNotContain("~");
        assertThat(commands.check(1, Files.writeString(model, plant.formatted("fair plc.ECC.enters.Open"))))
                .doesNotContain("would exclude it");
    }

    @Test
    void onlyAFurtherEventIsANewCycleInNoTimeAndNotAnotherReactionToAnOldOne() throws IOException {
        Path old = withButton(lamp("old", "Off", "PRESS", "On"), "room.PRESS");

        assertThat(commands.check(
                        0,
                        withButton(lamp("edited", "On", "PRESS", "On"), "room.PRESS"),
                        "--against",
                        old,
                        "--new-only"))
                .contains("added the reaction PRESS");
        assertThat(commands.check(
                        3,
                        withButton(lamp("wider", "On", "TEST", "On"), "room.PRESS, room.TEST"),
                        "--against",
                        old,
                        "--new-only"))
                .contains("Checks less: room: TEST can newly repeat in no time in A If that")
                .doesNotContain("~");
    }

    /** Writes a plant whose button may be pressed again and again in no time. */
    private static Path withButton(Path room, String inputs) throws IOException {
        return Files.writeString(room.resolveSibling("main.tnces"), """
                import "Room.fbt"  unit 1ms
                module Button { input condition idle  output event pressed = press  place up = 1  anytime transition press : up -> up when idle }
                configuration A { instance button : Button  instance room : Room  connect room.idle -> button.idle  connect button.pressed -> %s }
                allow no_standstill
                """.formatted(inputs));
    }

    /** Writes a controller with a timer, whose lamp has one ECC transition beside its usual ones. */
    private Path lamp(String revision, String source, String event, String target) throws IOException {
        new BlockXml("Lamp")
                .in("PRESS", "TEST", "DUE")
                .out("LIT")
                .state("Off", "")
                .state("On", "", "LIT")
                .go(source, event, target)
                .go("Off", "PRESS", "On")
                .go("On", "PRESS", "Off")
                .go("On", "DUE", "Off")
                .write(folder.resolve(revision), "fbt");
        return new BlockXml("Room")
                .in("TEST", "PRESS")
                .block("lamp", "Lamp")
                .block("wait", "E_DELAY", "DT=T#5ms")
                .wire("Event", "PRESS lamp.PRESS", "TEST lamp.TEST", "lamp.LIT wait.START", "wait.EO lamp.DUE")
                .write(folder.resolve(revision), "fbt");
    }

    @Test
    void aStateWhoseAlgorithmAlwaysFailsCanBeNamedSoThatTheFaultIsReported() throws IOException {
        Path ratio = new BlockXml("Ratio")
                .in("REQ")
                .vars("Internal", "N INT")
                .state("Idle", "")
                .state("Done", "N := 6 / N;")
                .go("Idle", "REQ", "Done")
                .write(folder, "fbt");

        assertThat(commands.holds("AG not Ratio.ECC.Done and EF Ratio.fault.division_by_zero", ratio))
                .isTrue();
    }

    @Test
    void anExportHasNothingAuxiliary() throws IOException {
        Path markings = folder.resolve("markings.tsv");
        Path graph = folder.resolve("graph.dot");
        commands.run("export", door, "-o", graph, "--markings", markings).expect(0);
        assertThat(Files.readString(graph))
                .contains("Door: KNOCK: Open -> Jammed")
                .doesNotContain("~", "moves");
        assertThat(Files.readString(markings)).contains("Door.POS=-2").doesNotContain("~");

        commands.run("export", door, "-o", folder.resolve("tables"), "--format", "parquet")
                .expect(0);
        try (Stream<Path> files = Files.walk(folder.resolve("tables"))) {
            StringBuilder all = new StringBuilder();
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                all.append(Files.readString(file, StandardCharsets.ISO_8859_1));
            }
            assertThat(all).contains("Door.ECC.Jammed").doesNotContain("Door.~");
        }
    }

    @Test
    void theDiagramOfABlockIsItsEcc() throws IOException {
        Path picture = folder.resolve("door.dot");
        CommandRun.of("diagram", door, "--module", "Door", "-o", picture).expect(0);

        assertThat(Files.readString(picture))
                .contains("ECC.Idle", "ECC.Jammed")
                .doesNotContain("~", "fault", "enters")
                .satisfies(dot -> assertThat(dot.lines().filter(line -> line.contains(" -> ")))
                        .hasSize(3));
    }

    @Test
    void aSimulationFiresAReactionByItsEvent() throws IOException {
        Path script =
                Files.write(folder.resolve("script"), List.of("fire Door.start", "fire Door.REQ", "fire Door.KNOCK"));

        assertThat(CommandRun.of("simulate", door, "--script", script).expect(0).out())
                .contains("Door: KNOCK: Open -> Jammed")
                .doesNotContain("~");
    }

    @Test
    void aVariableThatIsNegativeOrLargeIsComparedLikeAnyOther() throws IOException {
        assertThat(commands.holds(
                        "Door.POS == 0 and not Door.POS and EF (Door.POS == -2 and Door.POS) and EF Door.POS > 69999"
                                + " and AG (Door.POS >= -2 and Door.POS <= 70000 and (Door.POS < 0 implies Door.ECC.Jammed))"
                                + " and AG (Door.ECC.Jammed implies Door.POS + Door.POS + 5 == Door.ECC.Jammed)",
                        door))
                .isTrue();

        String plant = """
                import "Door.fbt"
                module Hand { output event act = t  output condition up = p  place p = 1  anytime transition t : p -> p }
                configuration C { instance plc : Door  instance hand : Hand  invariant low : plc.POS <= %s
                  connect hand.act -> plc.REQ  connect hand.up -> plc.OPEN }
                """;
        Path model = folder.resolve("main.tnces");
        assertThat(commands.check(1, Files.writeString(model, plant.formatted(69_999))))
                .contains("Invariant low ");
        assertThat(commands.check(1, Files.writeString(model, plant.formatted(70_000))))
                .doesNotContain("Invariant low ");
    }
}
