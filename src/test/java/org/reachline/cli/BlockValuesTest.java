package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Initial values, constants, and what becomes of a value on a connection. */
class BlockValuesTest {
    @TempDir
    Path folder;

    private BlockCommands commands;

    @BeforeEach
    void start() {
        commands = new BlockCommands(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            V USINT 300       | expected a value of type USINT but found 300
            V USINT -1        | expected a value of type USINT but found -1
            V USINT T#5ms     | expected a value of type USINT but found 5ms
            V USINT USINT#300 | the type USINT does not hold 300
            V TIME 500        | expected a value of type TIME but found 500
            V INT 1.5         | of type REAL, in the value of V
            V INT [1]         | must not be a list
            V INT[2] [1,2,3]  | has more elements than V
            V INT[2] 1        | must be a list in brackets
            V ANY_NUM 5       | needs a type, as in INT#5
            """)
    void anInitialValueThatDoesNotFitIsRefused(String variable, String cause) throws IOException {
        Path block =
                write(new BlockXml("Top").in("GO").vars("Internal", variable).on("GO", ""));

        assertThat(commands.check(2, block)).containsPattern("Top.fbt:\\d+").contains(cause);
    }

    @Test
    void aBlocksOwnNamesHideGlobalConstants() throws IOException {
        Files.writeString(folder.resolve("Plant.gcf"), """
                <GlobalConstants Name="Plant"><GlobalConstants>
                <VarDeclaration Name="BATCH" Type="INT" InitialValue="3"/>
                </GlobalConstants></GlobalConstants>""");
        BlockXml filler = new BlockXml("Top")
                .in("GO")
                .vars("Output", "N INT")
                .vars("Internal", "TWICE CONSTANT 2*BATCH", "BATCH CONSTANT 12")
                .vars("Internal", "SLOTS INT[BATCH] [6(1,2)]", "REST INT TWICE-BATCH")
                .on("GO", "N := REST + SLOTS[11];");

        assertThat(commands.holds("EF Top.N == 14", write(filler))).isTrue();
        assertThat(commands.check(2, write(filler.on("BAD", "BATCH := 1;").in("BAD"))))
                .contains("the constant BATCH cannot be assigned");
    }

    @Test
    void anArrayCrossesAConnectionByIndex() throws IOException {
        Path top = pair("OUT INT[0..2] [10,90,30]", "", "IN INT[1..3] [1,2,3]", "N := IN[1] + IN[3];");

        assertThat(commands.holds("EF Top.taker.N == 93", top)).isTrue();
    }

    @Test
    void whatAConversionCannotHoldIsTrackedUnlessAConnectionWidensIt() throws IOException {
        String narrows = "OUT := INT_TO_SINT(300);";
        String decides = "IF IN = 44 THEN N := 1; END_IF;";

        assertThat(commands.holds("EF Top.taker.N == 1", pair("OUT SINT", narrows, "IN SINT", decides)))
                .isTrue();
        assertThat(commands.check(2, pair("OUT SINT", narrows, "IN INT", decides)))
                .contains("a branch depends on a number that is out of range for INT_TO_SINT");
    }

    @Test
    void theLimitBlockGivesItsLeastValueIfThatIsAboveTheGreatest() throws IOException {
        write(new BlockXml("F_LIMIT")
                .in("REQ MN IN MX")
                .out("CNF OUT")
                .vars("Input", "MN INT", "IN INT", "MX INT")
                .vars("Output", "OUT INT"));
        BlockXml top = new BlockXml("Top")
                .in("GO")
                .block("clamp", "F_LIMIT", "MN=9", "IN=1", "MX=4")
                .wire("Event", "GO clamp.REQ");

        assertThat(commands.holds("EF Top.clamp.OUT == 9", write(top))).isTrue();
    }

    private Path pair(String output, String giving, String input, String taking) throws IOException {
        write(new BlockXml("Giver")
                .in("GO")
                .out("CNF OUT")
                .vars("Output", output)
                .on("GO", giving, "CNF"));
        write(new BlockXml("Taker")
                .in("GO IN")
                .vars("Input", input)
                .vars("Internal", "N INT")
                .on("GO", taking));
        return write(new BlockXml("Top")
                .in("GO")
                .block("giver", "Giver")
                .block("taker", "Taker")
                .wire("Event", "GO giver.GO", "giver.CNF taker.GO")
                .wire("Data", "giver.OUT taker.IN"));
    }

    /** A type such as {@code INT[1..3]} becomes an array, and {@code CONSTANT} a constant INT. */
    private Path write(BlockXml block) throws IOException {
        Path file = block.write(folder, "fbt");
        return Files.writeString(
                file,
                Files.readString(file)
                        .replaceAll("Type='(\\w+)\\[([^]]+)]'", "Type='$1' ArraySize='$2'")
                        .replaceAll(
                                "<InternalVars>((?:<[^>]+'CONSTANT'[^>]+>\\s*)+)",
                                "<InternalConstVars>$1</InternalConstVars><InternalVars>")
                        .replace("'CONSTANT'", "'INT'"));
    }
}
