package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a check of a controller reports by default, and in whose names. */
class BlockFindingsTest {
    @TempDir
    Path folder;

    private BlockCommands commands;

    @BeforeEach
    void start() {
        commands = new BlockCommands(folder);
    }

    @Test
    void unusedPartsOfAnEccAreWarnedOfAndTheRulesAreNamed() throws IOException {
        Path block = new BlockXml("Door")
                .in("REQ OPEN")
                .vars("Input", "OPEN BOOL")
                .on("REQ[OPEN]", "")
                .state("Jammed", "")
                .go("Idle", "REQ[OPEN]", "Jammed")
                .write(folder, "fbt");

        assertThat(commands.check(0, block))
                .containsPattern("Door.fbt:\\d+:1: warning: Door never takes this ECC transition, Idle -> Jammed")
                .contains("Door never enters the ECC state Jammed", "rules of 4diac FORTE")
                .doesNotContain("~", "OnREQOPEN");

        Path pair = new BlockXml("Pair")
                .in("GO")
                .block("a", "Door")
                .block("b", "Door")
                .wire("Event", "GO a.REQ")
                .write(folder, "fbt");
        assertThat(commands.check(0, pair)).contains("Pair.a never enters the ECC state Jammed, nor does Pair.b");
    }

    @Test
    void aBlockThatCanStopForEverFailsWithATraceInItsOwnNamesThatReplays() throws IOException {
        Path block = new BlockXml("Door")
                .in("REQ OPEN")
                .out("CNF")
                .vars("Input", "OPEN BOOL")
                .on("REQ[OPEN]", "")
                .state("Jammed", "", "CNF")
                .go("Idle", "REQ", "Jammed")
                .write(folder, "fbt");

        assertThat(commands.check(1, block, "--traces", folder.resolve("traces")))
                .contains(
                        "Door.never_stops in main FAILS", "Door: REQ (OPEN=FALSE): Idle -> Jammed,", "+Door.ECC.Jammed")
                .doesNotContain("~");
        try (Stream<Path> traces = Files.list(folder.resolve("traces"))) {
            assertThat(traces)
                    .isNotEmpty()
                    .allSatisfy(trace -> assertThat(
                                    CommandRun.of("replay", block, trace).out())
                            .contains("Idle -> Jammed")
                            .doesNotContain("~"));
        }
    }

    @Test
    void initComesOnceUnlessItIsAnytime() throws IOException {
        Path block = new BlockXml("Top").in("INIT").on("INIT", "").write(folder, "fbt");

        assertThat(commands.check(1, block)).contains("Top.never_stops in main FAILS");
        assertThat(commands.check(0, block, "--anytime", "init")).contains("ok");
    }

    @Test
    void aDivisionByZeroIsOneFindingThatNamesItsInputAndLine() throws IOException {
        Path block = new BlockXml("Top")
                .in("REQ N")
                .vars("Input", "N INT")
                .vars("Output", "Q INT")
                .on("REQ", "Q := 6 / (N - 2);")
                .write(folder, "fbt");

        assertThat(commands.check(1, block, "--range", "N=0..3"))
                .contains("VIOLATES Top.no_division_by_zero", "REQ (N=2)", "(Top.fbt:")
                .doesNotContain("FAILS");
        assertThat(commands.check(0, block, "--range", "N=3..9")).contains("ok");
        assertThat(commands.check(2, block)).contains("a division depends on the input N", "--range N=");
    }

    @Test
    void aCounterMustStayInItsRangeAndNeedsOneIfItTakesManyValues() throws IOException {
        Path block = new BlockXml("Top")
                .in("UP", "RESET")
                .vars("Output", "N UINT")
                .on("UP[N < 300]", "N := N + 1;")
                .on("RESET", "N := 0;")
                .write(folder, "fbt");

        assertThat(commands.check(1, block)).contains("VIOLATES Top.counters_have_ranges");
        assertThat(commands.check(1, block, "--range", "N=0..299"))
                .contains("VIOLATES Top.values_in_range", "outside 0..299");
        assertThat(commands.check(0, block, "--range", "N=0..300")).contains("302 states");
    }

    @Test
    void eventsThatGoRoundOrMultiplyAreFaults() throws IOException {
        new BlockXml("Relay").in("I").out("O").on("I", "", "O").write(folder, "fbt");
        BlockXml top = new BlockXml("Top")
                .in("GO")
                .block("a", "Relay")
                .block("b", "Relay")
                .wire("Event", "GO a.I", "a.O a.I");

        assertThat(commands.check(1, top.write(folder, "fbt"))).contains("VIOLATES Top.reactions_end");
        assertThat(commands.check(1, top.wire("Event", "a.O b.I", "b.O a.I").write(folder, "fbt")))
                .contains("VIOLATES Top.no_queue_overflow");
    }

    @Test
    void independentBlocksAreCountedOneByOneAndAFaultInOneStopsAll() throws IOException {
        new BlockXml("Toggle")
                .in("INIT", "CLK")
                .vars("Input", "N INT 1")
                .vars("Output", "Q INT")
                .on("INIT", "Q := 1;")
                .on("CLK", "Q := (3 - Q) / N;")
                .write(folder, "fbt");
        BlockXml top = new BlockXml("Top").in("INIT");
        for (int number = 0; number < 30; number++) {
            top.in("E" + number)
                    .block("t" + number, "Toggle")
                    .wire("Event", "INIT t%s.INIT".formatted(number), "E%1$s t%1$s.CLK".formatted(number));
        }

        assertThat(commands.check(0, top.write(folder, "fbt"))).contains("1,073,741,825 states");

        top.in("BAD").block("bad", "Toggle", "N=0").wire("Event", "BAD bad.CLK");
        assertThat(commands.holds(
                        "AG (Top.fault.division_by_zero and Top.t0.Q == 1 implies AG Top.t0.Q == 1) and EF Top.fault.division_by_zero",
                        top.write(folder, "fbt")))
                .isTrue();
    }

    @Test
    void aTriggerIsTheOnlyEventFromOutside() throws IOException {
        Path block = new BlockXml("Top")
                .in("A", "B")
                .vars("Output", "N INT")
                .on("A", "N := N + 1;")
                .on("B", "N := 9;")
                .write(folder, "fbt");

        assertThat(commands.holds("AX AG Top.N == 1", block, "--trigger", "A")).isTrue();
    }
}
