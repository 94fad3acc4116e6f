package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.testing.KnownIssue;

/** Each element, attribute, parameter and connection of a network counts as it does in 4diac and FORTE, or is refused. */
class BlockWiringTest {
    @TempDir
    Path folder;

    private BlockCommands commands;

    @BeforeEach
    void writeTypes() throws IOException {
        commands = new BlockCommands(folder);
        new BlockXml("Link").in("ANSWER").out("ASK").write(folder, "adp");
        new BlockXml("Part")
                .in("GO IN")
                .out("DONE N")
                .vars("Input", "IN INT 7", "SET INT 7", "SMALL SINT")
                .vars("Output", "N INT")
                .adapter("Plugs", "p", "Link")
                .adapter("Sockets", "s", "Link")
                .on("GO", "N := IN + SET;", "DONE")
                .write(folder, "fbt");
        BlockXml.function("F_ADD", "ANY_NUM").write(folder, "fbt");
        BlockXml.function("F_GT", "BOOL").write(folder, "fbt");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Name='IN' Value='1'   | Name='PRESET' Value='1'                         | a has no input PRESET
            Name='IN' Value='1'   | Name='N' Value='1'                              | a has no input N
            Name='IN' Value='1'   | Name='IN' Value='1'/><Parameter Name='in' Value='2' | has another value
            Name='IN' Value='1'   | Name='IN' Valeu='1'                             | the attribute valeu of this Parameter
            <Parameter            | <Parametre                                      | the element Parametre within FB
            Var='X'               | Var='OLD'                                       | WITH OLD, which is no variable
            </FBType>             | <BasicFB/></FBType>                             | only one BasicFB or SimpleFB or FBNetwork
            </FBType>             | <Attribute Name='eclipse4diac::core::ForteTypeOverride' Value='Other'/></FBType> | deployed as Other
            Source='a.N'          | Source='a.IN'                                   | A.IN, which does not exist or points the other way
            Destination='b.IN'    | Destination='b.SMALL'                           | cannot take the INT of a.N
            Destination='b.GO'    | Destination='b.GO'/><Connection Source='a.DONE' Destination='b.GO' | more than once
            Destination='b.GO'    | Destination='b.s.ANSWER'                        | past its interface
            Destination='b.s'     | Destination='b.p'                               | from a plug to a socket
            Destination='b.s'     | Destination='b.s'/><Connection Source='b.p' Destination='b.s' | the adapter b.s has two connections
            """)
    void whatWouldBeDroppedIsRefusedWithItsLine(String sound, String broken, String message) throws IOException {
        Path top = new BlockXml("Top")
                .in("INIT X")
                .vars("Input", "X BOOL")
                .block("a", "Part", "IN=1", "GONE=")
                .block("b", "Part")
                .wire("Event", "INIT a.GO", "a.DONE b.GO")
                .wire("Data", "a.N b.IN")
                .wire("Adapter", "a.p b.s")
                .write(folder, "fbt");
        assertThat(commands.holds("AX Top.b.N == 15", top)).isTrue();

        Files.writeString(top, Files.readString(top).replace(sound, broken));
        assertThat(commands.check(2, top))
                .containsPattern("Top.fbt:\\d+:\\d+: ")
                .containsIgnoringCase(message);
    }

    @Test
    void neitherClockOfATimerThatRunsTwiceIsCalledRunning() throws IOException {
        Path file = new BlockXml("Top")
                .in("REQ")
                .block("w", "E_RDELAY", "DT=T#20ms")
                .block("a", "E_SPLIT_2")
                .wire("Event", "REQ a.EI", "a.EO1 w.START", "a.EO2 w.START")
                .write(folder, "fbt");
        BlockCommands twice = new BlockCommands(folder);

        assertThat(twice.holds("EF (Top.w.running_first and Top.w.running_second)", file))
                .isTrue();
        var _ = twice.run("query", file, "EF Top.w.running").expect(2);
    }

    @Test
    void anOptionThatWouldBeDroppedIsRefused() throws IOException {
        Path top = new BlockXml("Top").in("INIT").block("a", "Part").write(folder, "fbt");
        Path model = Files.writeString(
                folder.resolve("m.tnces"),
                "import \"Top.fbt\" with io \"Prat\"\nconfiguration C { instance plc : Top }");

        assertThat(commands.check(2, top, "--range", "a.N=0..20", "--range", "A.n=0..3"))
                .contains("a.N has two ranges");
        assertThat(commands.check(2, top, "--io", "Prat")).contains("no block has the type 'Prat'");
        assertThat(commands.check(2, model)).contains("no block has the type 'Prat'");
    }

    @Test
    void theValueOfASubapplicationsPinIsWrittenToTheBlockBehindIt() throws IOException {
        new BlockXml("Box")
                .in("GO")
                .vars("Input", "V INT")
                .vars("Output", "UNFED INT")
                .block("a", "Part", "SET=1")
                .wire("Event", "GO a.GO")
                .wire("Data", "V a.SET")
                .write(folder, "sub");
        Path top = new BlockXml("Top")
                .in("INIT")
                .block("box", "Box", "V=200")
                .block("b", "Part")
                .wire("Event", "INIT box.GO", "INIT b.GO")
                .wire("Data", "box.UNFED b.IN")
                .write(folder, "sub");

        assertThat(commands.holds("AX (Top.box.a.N == 207 and Top.b.N == 14)", top))
                .isTrue();
    }

    @Test
    void anAnyInputHasTheTypeOfItsWireWhateverItsNeighbourOrItsParameter() throws IOException {
        Path top = new BlockXml("Top")
                .in("INIT")
                .block("above", "F_GT", "IN1=USINT#0", "IN2=USINT#100")
                .block("add", "F_ADD", "IN1=INT#200", "IN2=INT#100")
                .wire("Event", "INIT add.REQ", "add.CNF above.REQ")
                .wire("Data", "add.OUT above.IN1")
                .write(folder, "fbt");

        assertThat(commands.holds("AX (Top.above.IN1 == 300 and Top.above.OUT)", top))
                .isTrue();
    }

    @Test
    void aResultThatIsReadBeforeItExistsIsASintZero() throws IOException {
        assertThat(commands.holds("AX Top.above.OUT", accumulator("INT"))).isTrue();
        assertThat(commands.check(2, accumulator("UINT"))).contains("add.OUT before its block has sent it");
    }

    private Path accumulator(String type) throws IOException {
        new BlockXml("Gate").in("EI G").vars("Input", "G BOOL").on("EI[G]", "").write(folder, "fbt");
        return new BlockXml("Top")
                .in("INIT")
                .block("add", "F_ADD", "IN2=" + type + "#1")
                .block("above", "F_GT", "IN2=" + type + "#0")
                .block("gate", "Gate")
                .wire("Event", "INIT add.REQ", "add.CNF above.REQ", "above.CNF gate.EI")
                .wire("Data", "add.OUT add.IN1", "add.OUT above.IN1", "above.OUT gate.G")
                .write(folder, "fbt");
    }

    @Test
    void aSimpleBlockWithoutStatesAnswersWithTheFirstOutputOfTheEventsType() throws IOException {
        String simple = """
                <FBType Name='Two'><InterfaceList>
                <EventInputs><Event Name='A' Type='Event'/><Event Name='B' Type='Event'/></EventInputs>
                <EventOutputs><Event Name='READY' Type='EInit'/><Event Name='FIRST' Type='Event'/><Event Name='SECOND' Type='Event'/></EventOutputs>
                </InterfaceList><SimpleFB><Algorithm Name='A'><ST/></Algorithm><Algorithm Name='B'><ST/></Algorithm></SimpleFB></FBType>""";
        Files.writeString(folder.resolve("Two.fbt"), simple);
        Path top = new BlockXml("Top")
                .in("INIT")
                .block("two", "Two")
                .block("a", "Part")
                .wire("Event", "INIT two.A", "two.FIRST a.GO")
                .write(folder, "fbt");
        assertThat(commands.holds("AX Top.a.N == 14", top)).isTrue();

        Files.writeString(folder.resolve("Two.fbt"), simple.replace("<Algorithm Name='B'>", "<Algorithm Name='C'>"));
        assertThat(commands.check(2, top)).contains("the algorithm B is not declared");
    }

    @Test
    void aTimerThatALaterReactionStopsIsNamed() throws IOException {
        BlockXml top = new BlockXml("Top")
                .in("GO", "HALT")
                .block("wait", "E_CYCLE", "DT=T#5ms")
                .wire("Event", "GO wait.START", "wait.EO wait.STOP");
        assertThat(commands.check(0, top.write(folder, "fbt"))).doesNotContain("FORTE misses");

        assertThat(commands.check(0, top.wire("Event", "HALT wait.STOP").write(folder, "fbt")))
                .contains("Top.wait may be stopped", "FORTE misses");
    }

    @ParameterizedTest
    @CsvSource({
        "E_DELAY, START STOP, 1",
        "E_DELAY, STOP START, 1",
        "E_DELAY, START START, 1",
        "E_DELAY, START STOP START, 2",
        "E_DELAY, START STOP START STOP, 2",
        "E_RDELAY, START START, 2",
        "E_RDELAY, START START STOP, 2"
    })
    void aStartCannotBeCancelledInItsOwnReaction(String type, String events, int expiries) throws IOException {
        Path top = timerAfter(type, events).write(folder, "fbt");

        assertThat(commands.holds("AF AG Top.count.N == " + expiries, top)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"START STOP, 1", "START STOP START, 0"})
    void aLaterStopCancelsAllStartsUnlessTheTimerCountsAsStopped(String events, int expiries) throws IOException {
        Path top = timerAfter("E_DELAY", events)
                .block("later", "E_DELAY", "DT=T#5ms")
                .wire("Event", "INIT later.START", "later.EO wait.STOP")
                .write(folder, "fbt");

        assertThat(commands.holds("AF AG Top.count.N == " + expiries, top)).isTrue();
    }

    @Test
    void startsThatPileUpAreAFault() throws IOException {
        assertThat(commands.check(1, timerAfter("E_RDELAY", "START START START").write(folder, "fbt")))
                .contains("no_queue_overflow", "pile up");
    }

    @Test
    @KnownIssue(
            because = "a controller alone could then pile up starts without end, and a timer has two clocks",
            failsWith = "as on FORTE")
    void aTimerThatTheNextReactionStopsAtOnceStillExpires() throws IOException {
        Path top = timerAfter("E_DELAY", "")
                .block("first", "E_DELAY", "DT=T#5ms")
                .block("second", "E_DELAY", "DT=T#5ms")
                .wire("Event", "INIT first.START", "first.EO second.START", "second.EO wait.START")
                .block("third", "E_DELAY", "DT=T#10ms")
                .wire("Event", "INIT third.START", "third.EO wait.STOP")
                .write(folder, "fbt");

        assertThat(commands.holds("AF Top.count.N == 1", top)).as("as on FORTE").isTrue();
    }

    /** Sends a timer some events in the reaction to INIT, and counts how often it expires. */
    private BlockXml timerAfter(String type, String events) throws IOException {
        var _ = new BlockXml("Count")
                .in("GO")
                .vars("Output", "N INT")
                .on("GO", "N := MIN(N + 1, 9);")
                .write(folder, "fbt");
        BlockXml top = new BlockXml("Top")
                .in("INIT")
                .block("wait", type, "DT=T#20ms")
                .block("count", "Count")
                .wire("Event", "wait.EO count.GO");
        int number = 0;
        for (String event : Splitter.on(' ').omitEmptyStrings().split(events)) {
            String relay = "relay" + number++;
            top.block(relay, "E_SPLIT_2").wire("Event", "INIT " + relay + ".EI", relay + ".EO1 wait." + event);
        }
        return top;
    }

    @Test
    void whatOtherEditorsOnlyDrawIsPassedOver() throws IOException {
        Path top = new BlockXml("Top")
                .in("INIT")
                .block("a", "Part")
                .wire("Event", "INIT a.GO")
                .write(folder, "fbt");
        Files.writeString(
                top,
                Files.readString(top)
                        .replace("<FB ", "<Input Name='INIT'><Position><X>1</X></Position></Input><FB ID='1' x='2' ")
                        .replace("'a.GO'/>", "'a.GO' dx1='3'><AvoidsNodes>false</AvoidsNodes><Points/></Connection>"));

        assertThat(commands.holds("AX Top.a.N == 14", top)).isTrue();
    }

    @Test
    void pathsThroughSubapplicationsAreNotFollowedOneByOne() throws IOException {
        new BlockXml("Twice")
                .in("I")
                .out("O")
                .block("a", "Part")
                .wire("Event", "I O", "I O")
                .write(folder, "sub");
        BlockXml top = new BlockXml("Top").in("GO").block("s0", "Twice").wire("Event", "GO s0.I");
        for (int number = 1; number < 45; number++) {
            top.block("s" + number, "Twice").wire("Event", "s%s.O s%s.I".formatted(number - 1, number));
        }

        assertThat(commands.check(0, top.write(folder, "sub"))).contains("ok");
    }

    @Test
    void theAlgorithmsOfAllInstancesCountAgainstTheLimit() throws IOException {
        new BlockXml("L12")
                .in("GO")
                .vars("Internal", "X BOOL")
                .on("GO", "X := NOT X AND X OR X; ".repeat(4_000))
                .write(folder, "fbt");
        for (int level = 0; level < 12; level++) {
            new BlockXml("L" + level)
                    .block("a", "L" + (level + 1))
                    .block("b", "L" + (level + 1))
                    .write(folder, "fbt");
        }

        assertThat(commands.check(2, folder.resolve("L0.fbt"))).contains("past the limit");
    }
}
