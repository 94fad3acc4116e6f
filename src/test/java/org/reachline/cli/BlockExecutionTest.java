package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** Function blocks run by the rules of FORTE. */
class BlockExecutionTest {
    @TempDir
    Path folder;

    private BlockCommands commands;

    /** {@code Log} writes the order of its first events as digits, and {@code Relay} passes an event on. */
    @BeforeEach
    void writeTypes() throws IOException {
        commands = new BlockCommands(folder);
        new BlockXml("Log")
                .in("A", "B")
                .vars("Output", "N INT")
                .on("A[N < 100]", "N := N * 10 + 1;")
                .on("B AND N < 100", "N := N * 10 + 2;")
                .write(folder, "fbt");
        new BlockXml("Relay").in("I").out("O").on("I", "", "O").write(folder, "fbt");
        new BlockXml("Keep")
                .in("REQ IN")
                .vars("Input", "IN INT 7", "OTHER INT")
                .on("REQ", "")
                .write(folder, "fbt");
    }

    @Test
    void eventsAreDeliveredFirstInFirstOut() throws IOException {
        Path top = top().block("relay", "Relay")
                .wire("Event", "INIT relay.I", "INIT log.B", "relay.O log.A")
                .write(folder, "fbt");

        assertThat(commands.holds("AX Top.log.N == 21", top)).isTrue();
    }

    @Test
    void aCompositeCostsAPlaceInTheQueueAndASubapplicationNone() throws IOException {
        for (String extension : new String[] {"fbt", "sub"}) {
            new BlockXml("Pass" + extension)
                    .in("I")
                    .out("O")
                    .block("unused", "Relay")
                    .wire("Event", "I O")
                    .write(folder, extension);
            Path top = top().block("pass", "Pass" + extension)
                    .wire("Event", "INIT pass.I", "INIT log.B", "pass.O log.A")
                    .write(folder, "fbt");

            assertThat(commands.holds("AX Top.log.N == " + (extension.equals("sub") ? 12 : 21), top))
                    .isTrue();
        }
    }

    @Test
    void aReceiverSamplesWhatWasLastSentWithAnEventWhenItIsDelivered() throws IOException {
        new BlockXml("Source")
                .in("GO")
                .out("FIRST V", "SECOND V")
                .vars("Output", "V INT")
                .state("Idle", "")
                .state("One", "V := 1;", "FIRST")
                .state("Two", "V := 2;", "SECOND")
                .state("Three", "V := 3;")
                .go("Idle", "GO", "One")
                .go("One", "1", "Two")
                .go("Two", "TRUE", "Three")
                .write(folder, "fbt");
        Path top = top().block("source", "Source")
                .block("held", "Keep", "OTHER=5")
                .wire("Event", "INIT source.GO", "source.FIRST held.REQ")
                .wire("Data", "source.V held.IN", "source.V held.OTHER")
                .write(folder, "fbt");

        assertThat(commands.holds(
                        "Top.held.IN == 7 and AX (Top.held.IN == 2 and Top.held.OTHER == 5 and Top.source.V == 3)",
                        top))
                .isTrue();
    }

    @Test
    void theFirstTrueTransitionIsTakenAndItsEventIsThenGone() throws IOException {
        Path block = new BlockXml("Top")
                .in("INIT")
                .vars("Internal", "INIT BOOL")
                .state("A", "")
                .state("B", "")
                .state("C", "")
                .state("D", "")
                .go("A", "init[NOT INIT]", "B")
                .go("A", "INIT", "C")
                .go("B", "INIT", "D")
                .write(folder, "fbt");

        assertThat(commands.holds("AX AG (Top.ECC.B and not Top.ECC.C and not Top.ECC.D)", block))
                .isTrue();
    }

    @Test
    void allThatFollowsAnEventAndAnAmpersandIsItsGuardUnlessItNamesAnotherEvent() throws IOException {
        for (String condition : new String[] {"A & N > 5 OR N = 0", "A & N > 5 OR INIT & N = 0"}) {
            Path block = new BlockXml("Old")
                    .in("INIT", "A")
                    .vars("Output", "N INT")
                    .on(condition, "N := 1;")
                    .write(folder, "fbt");

            assertThat(commands.holds("AX Old.N == " + (condition.contains("INIT") ? 1 : 0), block))
                    .as(condition)
                    .isTrue();
        }
    }

    @Test
    void anAdapterCarriesEventsAndDataBothWays() throws IOException {
        new BlockXml("Link").in("ANSWER").out("ASK Q").vars("Output", "Q INT").write(folder, "adp");
        new BlockXml("Asker")
                .in("GO")
                .out("DONE")
                .adapter("Plugs", "p", "Link")
                .on("GO", "p.Q := 4;", "p.ASK")
                .on("p.ANSWER", "", "DONE")
                .write(folder, "fbt");
        new BlockXml("Server")
                .adapter("Sockets", "s", "Link")
                .on("s.ASK[s.Q = 4]", "", "s.ANSWER")
                .write(folder, "fbt");
        Path top = top().block("asker", "Asker")
                .block("server", "Server")
                .wire("Event", "INIT asker.GO", "asker.DONE log.A")
                .wire("Adapter", "asker.p server.s")
                .write(folder, "fbt");

        assertThat(commands.holds("AX Top.log.N == 1", top)).isTrue();
    }

    @Test
    void timersThatExpireTogetherAreQueuedInEachOrderBeforeEitherRuns() throws IOException {
        // Only if both are queued first does B come between the two A of the first timer.
        Path top = top().block("one", "E_DELAY", "DT=T#5ms")
                .block("two", "E_DELAY", "DT=T#5ms")
                .block("relay", "Relay")
                .wire(
                        "Event",
                        "INIT one.START",
                        "INIT two.START",
                        "one.EO log.A",
                        "one.EO relay.I",
                        "relay.O log.A",
                        "two.EO log.B")
                .write(folder, "fbt");

        assertThat(commands.holds("EF Top.log.N == 121 and EF Top.log.N == 211", top))
                .isTrue();
    }

    @Test
    void timersThatDifferKeepTheirOrder() throws IOException {
        Path top = top().block("one", "E_DELAY", "DT=T#5s1ms")
                .block("two", "E_DELAY", "DT=T#5s")
                .wire("Event", "INIT one.START", "INIT two.START", "one.EO log.A", "two.EO log.B")
                .write(folder, "fbt");

        assertThat(commands.holds("AF Top.log.N == 21", top)).isTrue();
    }

    @Test
    void onlyTheRestartingDelayHeedsASecondStartAndStopCancels() throws IOException {
        for (String[] row : new String[][] {
            {"E_DELAY", "START", "12"},
            {"E_RDELAY", "START", "21"},
            {"E_DELAY", "STOP", "2"},
            {"E_CYCLE", "START", "121"}
        }) {
            Path top = top().block("timer", row[0], "DT=T#10ms")
                    .block("again", "E_DELAY", "DT=T#5ms")
                    .block("mark", "E_DELAY", "DT=T#12ms")
                    .wire(
                            "Event",
                            "INIT timer.START",
                            "INIT again.START",
                            "INIT mark.START",
                            "again.EO timer." + row[1],
                            "timer.EO log.A",
                            "mark.EO log.B")
                    .write(folder, "fbt");

            assertThat(commands.holds("AF AG Top.log.N == " + row[2], top))
                    .as(row[0])
                    .isTrue();
        }
    }

    @Test
    void aGenericBlockComputesInTheTypeOfItsWires() throws IOException {
        Path top = top().block("sum", "ADD_2", "IN1=USINT#200", "IN2=USINT#100")
                .block("held", "Keep")
                .block("split", "E_SPLIT_2")
                .wire("Event", "INIT split.EI", "split.EO2 sum.REQ", "sum.CNF held.REQ")
                .wire("Data", "sum.OUT held.IN")
                .write(folder, "fbt");

        assertThat(commands.holds("AX Top.held.IN == 44", top)).isTrue();
    }

    @Test
    void aMultiplexerOfEventsTellsWhichInputHasCome() throws IOException {
        Path top = top().block("mux", "E_MUX_3")
                .block("product", "MUL_2", "IN2=UINT#7")
                .wire("Event", "INIT mux.EI3", "mux.EO product.REQ")
                .wire("Data", "mux.K product.IN1")
                .write(folder, "fbt");

        assertThat(commands.holds("AX Top.product.OUT == 14", top)).isTrue();
    }

    @Test
    void aGuardIsOnlyWorkedOutWhenItsEventComes() throws IOException {
        Path top = new BlockXml("Top")
                .in("REQ N", "OTHER")
                .vars("Input", "N INT")
                .on("REQ AND 6 / N > 1", "")
                .write(folder, "fbt");

        assertThat(commands.check(0, top, "--range", "N=1..2")).contains("ok");
    }

    @Test
    void aVariableThatIsCopiedOrOverwrittenUnseenKeepsOneValue() throws IOException {
        Path top = new BlockXml("Top")
                .in("SET IN", "SHIFT")
                .vars("Input", "IN INT")
                .vars("Internal", "A INT", "B INT", "M INT")
                .on("SET", "A := IN; M := -1;")
                .on("SHIFT", "B := A; A := 1; M := 1;")
                .write(folder, "fbt");

        assertThat(commands.holds(
                        "AG (Top.A <= 3 and Top.B <= 3) and EF (Top.B == 3 and Top.A == 2)", top, "--range", "in=2..3"))
                .isTrue();
    }

    @Test
    void aVariableWithNegativeValuesIsComparedOrNamedWithOneOfThem() throws IOException {
        Path top = new BlockXml("Top")
                .in("GO")
                .vars("Output", "N INT")
                .on("GO", "N := -5;")
                .write(folder, "fbt");

        assertThat(commands.holds("\"Top.N=0\" and EF \"Top.N=-5\"", top)).isTrue();
        assertThat(commands.holds("Top.N == 0 and EF Top.N == -5", top)).isTrue();
    }

    @Test
    void manyIndependentBlocksAreReadWithoutTheirProduct() throws IOException {
        new BlockXml("Toggle")
                .in("NDT")
                .vars("Internal", "A INT 1", "B INT 2", "C INT")
                .on("NDT[A > 0]", "C := B; B := A; A := C; C := B;")
                .write(folder, "fbt");
        BlockXml top = new BlockXml("Top");
        for (int number = 0; number < 30; number++) {
            top.block("t" + number, "Toggle");
        }

        Interpreter net = new Interpreter(ModelReader.read(top.write(folder, "sub")));

        // Each state has a step for each block, which leads to a state of its own and back.
        State state = net.edges(net.initial()).getFirst().target();
        for (int number = 0; number < 30; number++) {
            List<State> next =
                    net.edges(state).stream().map(Edge::target).distinct().toList();
            assertThat(next).hasSize(30).doesNotContain(state);
            assertThat(net.edges(next.get(number))).extracting(Edge::target).contains(state);
            state = next.get(number);
        }
    }

    private static BlockXml top() {
        return new BlockXml("Top").in("INIT").block("log", "Log");
    }
}
