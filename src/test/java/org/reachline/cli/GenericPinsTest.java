package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pin of a type such as ANY has the type that it has in FORTE. */
class GenericPinsTest {
    @TempDir
    Path folder;

    private BlockCommands commands;

    @BeforeEach
    void writeTypes() throws IOException {
        commands = new BlockCommands(folder);
        function("F_GT", "BOOL", "IN1 ANY_ELEMENTARY", "IN2 ANY_ELEMENTARY").write(folder, "fbt");
        function("F_NOT", "ANY_BIT", "IN ANY_BIT").write(folder, "fbt");
        function("F_MOVE", "ANY", "IN ANY").write(folder, "fbt");
        function("F_SEL", "ANY", "G BOOL", "IN0 ANY", "IN1 ANY").write(folder, "fbt");
        function("F_MID", "ANY_STRING", "IN ANY_STRING", "L ANY_INT", "P ANY_INT")
                .write(folder, "fbt");
    }

    @ParameterizedTest
    @CsvSource({
        "F_GT, IN1=INT#1, Top.it.OUT",
        "F_NOT, '', Top.it.OUT",
        "OR_3, IN2=TRUE, Top.it.OUT",
        "ADD_3, IN2=INT#300, Top.it.OUT == 300",
        "F_SEL, G=TRUE IN1=UINT#40000, Top.it.OUT == 40000",
        "F_SEL, IN0=INT#-1 IN1=UINT#40000, Top.it.OUT == -1",
        "F_MID, L=INT#2 P=UINT#3, Top.it.P == 3"
    })
    void inputsThatGoTogetherInForteAreRead(String type, String values, String result) throws IOException {
        assertThat(commands.holds("AX " + result, top(type, values))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"F_GT, IN1=UINT#1", "F_GT, IN1=T#1s", "ADD_2, IN2=UINT#3"})
    void anEmptyInputIsASintZero(String type, String values) throws IOException {
        assertThat(commands.check(2, top(type, values))).contains("neither holds the other", "SINT#0");
    }

    @Test
    void soIsThatOfAComposite() throws IOException {
        function("Above", "BOOL", "IN ANY_NUM")
                .block("gt", "F_GT", "IN1=UINT#1")
                .wire("Data", "IN gt.IN2")
                .write(folder, "fbt");

        assertThat(commands.check(2, top("Above", ""))).contains("UINT and SINT");
    }

    @Test
    void anEmptyInputSaysNothingOfAValueFromOutside() throws IOException {
        Path top = function("Top", "WORD", "IN ANY_BIT")
                .block("it", "OR_2")
                .wire("Data", "IN it.IN1", "it.OUT OUT")
                .write(folder, "fbt");

        assertThat(new BlockFolder(folder)
                        .controller(top, List.of())
                        .blocks()
                        .getFirst()
                        .inputs
                        .get("IN")
                        .type()
                        .name())
                .isEqualTo("WORD");
    }

    @Test
    void aNumberDoesNotWrapAroundInAnAnyOutput() throws IOException {
        function("Own", "ANY", "IN ANY")
                .on("REQ", "OUT := INT#300; IF OUT > 100 THEN RETURN; END_IF;")
                .write(folder, "fbt");

        assertThat(commands.check(2, top("Own", ""))).contains("does not fit the SINT");
    }

    @ParameterizedTest
    @CsvSource({"INT, 5, Top.it.OUT == 5", "BOOL, 1, Top.it.OUT"})
    void aMoveWithAChosenTypeTakesABareNumber(String type, String value, String result) throws IOException {
        Path top = top("F_MOVE", "IN=" + value);
        Files.writeString(
                top, Files.readString(top).replace("</FB>", "<Attribute Name='DataType' Value='" + type + "'/></FB>"));

        assertThat(commands.holds("AX " + result, top)).isTrue();
    }

    @Test
    void anEmptyInputDoesNotMakeAValueFromOutsideASint() throws IOException {
        Path top = new BlockXml("Top")
                .in("INIT IN")
                .vars("Input", "IN ANY_NUM")
                .block("sum", "ADD_3")
                .wire("Event", "INIT sum.REQ")
                .wire("Data", "IN sum.IN1", "IN sum.IN2")
                .write(folder, "fbt");

        assertThat(commands.holds("EF Top.sum.OUT == -56", top, "--range", "IN=100..101"))
                .as("the sum of two values from outside wraps around")
                .isFalse();
        assertThat(commands.holds("EF Top.sum.OUT == 200", top, "--range", "IN=100..101"))
                .isTrue();
    }

    @Test
    void aValueThatIsReceivedForAnyPinsAloneIsASint() throws IOException {
        Path top = new BlockXml("Top")
                .in("INIT")
                .block("level", "SUBSCRIBE_1", "QI=TRUE")
                .block("high", "F_GT", "IN2=INT#150")
                .wire("Event", "INIT level.INIT", "level.IND high.REQ")
                .wire("Data", "level.RD_1 high.IN1")
                .write(folder, "fbt");

        assertThat(commands.run("query", top, "Top.high.OUT", "--range", "level.RD_1=200..201")
                        .exitCode())
                .as("the exit code for a received INT")
                .isEqualTo(2);
    }

    @Test
    void aSelectionWithAnEmptyInputMayBeComparedWithAnInt() throws IOException {
        new BlockXml("F_GT")
                .in("REQ IN1 IN2")
                .out("CNF OUT")
                .vars("Input", "IN1 ANY_ELEMENTARY", "IN2 ANY_ELEMENTARY")
                .vars("Output", "OUT BOOL")
                .write(folder, "fbt");
        Path top = new BlockXml("Top")
                .in("INIT")
                .block("choice", "F_SEL", "G=TRUE", "IN1=INT#7")
                .block("high", "F_GT", "IN2=INT#5")
                .wire("Event", "INIT choice.REQ", "choice.CNF high.REQ")
                .wire("Data", "choice.OUT high.IN1")
                .write(folder, "fbt");

        assertThat(commands.holds("AX Top.high.OUT", top)).isTrue();
    }

    private static BlockXml function(String name, String result, String... inputs) {
        return new BlockXml(name).in("REQ").out("CNF OUT").vars("Input", inputs).vars("Output", "OUT " + result);
    }

    private Path top(String type, String values) throws IOException {
        return new BlockXml("Top")
                .in("INIT")
                .block("it", type, values.isEmpty() ? new String[0] : values.split(" ", -1))
                .wire("Event", "INIT it.REQ")
                .write(folder, "fbt");
    }
}
