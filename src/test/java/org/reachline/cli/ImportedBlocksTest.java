package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A function block as a module among those of a plant. */
class ImportedBlocksTest {
    private static final String CLOCK = """
            unit 1ms
            module Clock {
              output event tick = rise or fall
              output condition high = up
              place down = 1, up
              transition rise : down[100ms, inf] -> up
              transition fall : up[100ms, inf] -> down
            }
            """;

    @TempDir
    Path folder;

    private BlockCommands commands;

    @BeforeEach
    void start() {
        commands = new BlockCommands(folder);
    }

    @Test
    void bothSidesSeeTheDataOfAnEventAndOutputsKeepTheirOrder() throws IOException {
        new BlockXml("Echo")
                .in("REQ IN")
                .out("FIRST Q", "SECOND")
                .vars("Input", "IN BOOL")
                .vars("Output", "Q BOOL")
                .on("REQ", "Q := IN;", "FIRST", "SECOND", "FIRST")
                .write(folder, "fbt");
        for (String firing : new String[] {"single", "concurrent"}) {
            Path model = model("import \"Echo.fbt\" firing " + firing + """

                    module Watch {
                      input event first, second
                      input condition q, wanted
                      place a = 1, b, c, wrong
                      transition one : a -> b on first
                      transition two : b -> c on second
                      transition three : c -> a on first
                      transition early : a -> wrong on second
                      transition stale : -> wrong when not wrong and (q and not wanted or wanted and not q) on first
                      allow never_fires for early, stale
                    }
                    configuration C {
                      instance clock : Clock  instance echo : Echo  instance watch : Watch
                      connect clock.tick -> echo.REQ  connect clock.high -> echo.IN, watch.wanted
                      connect echo.FIRST -> watch.first  connect echo.SECOND -> watch.second  connect echo.Q -> watch.q
                      invariant right : not watch.wrong and (echo.idle implies watch.a)
                      property answers : clock.tick leads to echo.SECOND within 0
                    }
                    deny never_fires""");

            assertThat(commands.check(0, model)).contains("ok");
        }
    }

    @Test
    void anEmptyFileOfABlockIsNamedAsTheCause() throws IOException {
        Files.createFile(folder.resolve("Echo.fbt"));

        assertThat(commands.check(2, model("import \"Echo.fbt\" configuration C { instance echo : Echo }")))
                .contains("Echo.fbt", "the file is empty");
    }

    @Test
    void independentPartsEachKeepTheOrderOfTheirOutputs() throws IOException {
        new BlockXml("Twice").in("REQ").out("A", "B").on("REQ", "", "A", "B").write(folder, "fbt");
        new BlockXml("Both")
                .in("L", "R")
                .out("LA", "LB", "RA", "RB")
                .block("l", "Twice")
                .block("r", "Twice")
                .wire("Event", "L l.REQ", "R r.REQ", "l.A LA", "l.B LB", "r.A RA", "r.B RB")
                .write(folder, "fbt");
        Path model = Files.writeString(folder.resolve("main.tnces"), CLOCK + """
                import "Both.fbt"
                module Watch {
                  input event a, b
                  place rest = 1, half, wrong
                  transition first : rest -> half on a
                  transition second : half -> rest on b
                  transition early : rest -> wrong on b
                }
                configuration C {
                  instance clock : Clock  instance plc : Both  instance left : Watch  instance right : Watch
                  connect clock.tick -> plc.L, plc.R
                  connect plc.LA -> left.a  connect plc.LB -> left.b  connect plc.RA -> right.a  connect plc.RB -> right.b
                  invariant ordered : not left.wrong and not right.wrong and (plc.idle implies left.rest and right.rest)
                  property mixed : EF (left.half and right.half)
                  property answers : clock.tick leads to plc.RB within 0
                }""");

        assertThat(commands.check(0, model)).contains("ok");
    }

    @Test
    void timersKeepTheirMillisecondsAndFormulasNameStatesAndVariables() throws IOException {
        new BlockXml("Count")
                .in("UP")
                .out("FULL")
                .vars("Internal", "N INT")
                .state("Idle", "")
                .state("Adding", "N := N + 1;")
                .state("Full", "N := 0;", "FULL")
                .go("Idle", "UP", "Adding")
                .go("Adding", "N = 3", "Full")
                .go("Adding", "1", "Idle")
                .go("Full", "UP", "Adding")
                .write(folder, "fbt");
        new BlockXml("Slow")
                .in("GO DT")
                .out("DONE")
                .vars("Input", "DT TIME")
                .block("wait", "E_DELAY")
                .block("count", "Count")
                .wire("Event", "GO wait.START", "wait.EO count.UP", "count.FULL DONE")
                .wire("Data", "DT wait.DT")
                .write(folder, "fbt");
        String plant = """
                import "Slow.fbt" with range "DT=35ms"
                configuration C {
                  instance clock : Clock  instance plc : Slow
                  connect clock.tick -> plc.GO
                  invariant small : plc.count.N <= %s and (plc.count.ECC.Full implies plc.count.N == 0)
                  property quoted : EF "plc.count.ECC.Full"
                  property delay : clock.tick leads to plc.count.ECC.enters.Adding after 35ms within 35ms
                }
                property cycle : plc.count.FULL leads to plc.count.FULL after 300ms within 300ms
                """;

        assertThat(commands.check(0, model(plant.formatted(2)))).contains("35ms", "300ms");
        assertThat(commands.check(1, model(plant.formatted(1))))
                .contains("with plc.count.N = 2")
                .doesNotContain("~");
        assertThat(commands.check(2, model(plant.formatted("2 and not plc.count.ECC.Adding"))))
                .contains("Adding");
        assertThat(commands.check(2, model(plant.formatted(2).replace(" with range \"DT=35ms\"", ""))))
                .contains("a timer depends on the input DT");
    }

    @Test
    void anOutputIsWhatWasLastSentAndAJamNamesIt() throws IOException {
        new BlockXml("Late")
                .in("INIT")
                .out("CNF Q N")
                .vars("Output", "Q BOOL", "N INT")
                .state("Idle", "")
                .state("Send", "N := 2;", "CNF")
                .state("Unsent", "Q := TRUE; N := 3;")
                .go("Idle", "INIT", "Send")
                .go("Send", "1", "Unsent")
                .write(folder, "fbt");
        Path model = model("""
                import "Late.fbt"
                module Valve { input condition open, two  place shut = 1, ready  transition arm : shut -> ready when two  transition go : ready -> when open }
                configuration C {
                  instance plc : Late  instance valve : Valve
                  connect plc.Q -> valve.open  connect plc.N[2] -> valve.two
                  invariant as_sent : not plc.Q and plc.N <= 2
                }""");

        assertThat(commands.check(1, model))
                .contains(
                        "go waits for a token in plc.Q",
                        "plc: it waits for an event that it reacts to, in plc.ECC.Unsent")
                .doesNotContain("as_sent", "~");
    }

    @Test
    void ioBlocksOfAnApplicationAreItsPorts() throws IOException {
        new BlockXml("IX").out("IND IN").vars("Output", "IN BOOL").write(folder, "fbt");
        new BlockXml("QX").in("REQ OUT").vars("Input", "OUT BOOL").write(folder, "fbt");
        new BlockXml("App")
                .block("button", "IX")
                .block("lamp", "QX")
                .wire("Event", "button.IND lamp.REQ")
                .wire("Data", "button.IN lamp.OUT")
                .write(folder, "sub");
        Path model = model("""
                import "App.sub"
                configuration C {
                  instance clock : Clock  instance app : App
                  connect clock.tick -> app.button_IND  connect clock.high -> app.button_IN
                  property follows : AG (app.idle implies (clock.up and app.lamp_OUT or clock.down and not app.lamp_OUT))
                  property written : clock.tick leads to app.lamp_REQ within 0
                }""");

        assertThat(commands.check(0, model)).contains("ok");
    }

    @Test
    void aPlantThatSendsWithoutPauseOverflowsTheQueueUnlessItWaitsForIdle() throws IOException {
        new BlockXml("Sink").in("E").on("E", "").write(folder, "fbt");
        String plant = """
                import "Sink.fbt"
                module Button { input condition free  output event push = press  anytime transition press : -> %s }
                configuration C { instance button : Button  instance sink : Sink  connect button.push -> sink.E  connect sink.idle -> button.free }
                """;

        assertThat(commands.check(1, model(plant.formatted("when free or not free"))))
                .contains("sink.no_queue_overflow");
        assertThat(commands.check(0, model(plant.formatted("when free")))).contains("ok");
    }

    @Test
    void anUnchangedBlockIsAnUnchangedModuleAndAnEditIsToldAsAReaction() {
        Path race = Path.of("examples/iec61499/race/main.tnces");
        Path fixed = Path.of("examples/iec61499/fixed/main.tnces");

        assertThat(commands.check(0, fixed, "--against", race, "--new-only"))
                .contains(
                        "Sorter: added the reaction PART: logic.PART Returning -> Waiting", "Fixed: every_part_pushed")
                .doesNotContain("~");
        assertThat(commands.check(0, fixed)).doesNotContain("not checked before");
    }

    private Path model(String text) throws IOException {
        return Files.writeString(folder.resolve("main.tnces"), CLOCK + text);
    }
}
