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
import org.junit.jupiter.params.provider.ValueSource;

/** A system runs as 4diac deploys it, and a folder leaves no part of one unchecked. */
class BlockSystemsTest {
    private static final String BOTH = "<Mapping From='A.one' To='Plc.R'/><Mapping From='B.two' To='Plc.R'/>";

    @TempDir
    Path folder;

    private BlockCommands commands;
    private Path project;

    @BeforeEach
    void writeTypes() throws IOException {
        commands = new BlockCommands(folder);
        project = folder.resolve("project");
        new BlockXml("Step")
                .in("INIT", "GO IN")
                .out("DONE")
                .vars("Input", "IN INT 1")
                .vars("Output", "N INT")
                .on("INIT", "N := 9;")
                .on("GO", "N := 6 / IN;", "DONE")
                .write(project, "fbt");
    }

    @Test
    void aResourceMayJoinTwoApplications() throws IOException {
        Path file = system(step("one"), step("two"), started("A.one.GO").wire("Event", "A.one.DONE B.two.GO"), BOTH);

        assertThat(commands.holds("AX Plant.B.two.N == 6", file)).isTrue();
        assertThat(commands.holds("AX A.one.N == 6", file, "--application", "A"))
                .isTrue();
        assertThat(commands.check(2, file, "--application", "B"))
                .contains("A.one.DONE to B.two.GO", "check all together");
    }

    @Test
    void theResourcesCopyOfABlockMayAddToItButNotLackAnything() throws IOException {
        BlockXml copy = started("A.one.GO").block("A.one", "Step", "IN=3");
        assertThat(commands.holds("AX Plant.A.one.N == 2", system(step("one"), step("two"), copy, BOTH)))
                .isTrue();

        assertThat(commands.check(2, system(new BlockXml("").block("one", "Step", "IN=2"), step("two"), copy, BOTH)))
                .contains("lacks this value of IN");
        assertThat(commands.check(2, system(step("one").wire("Event", "one.DONE one.INIT"), step("two"), copy, BOTH)))
                .contains("but not the connection");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <EventConnections> | <EventConnections><Connection Source='START.COLD' Destination='a.ONE.GO'/> | more than once
            EMB_RES            | PANEL_RES                                 | the type 'PANEL_RES' of the resource R
            EMB_RES            | mine::EMB_RES                             | the type 'mine::EMB_RES' of the resource R
            <FBNetwork>        | <Parameter Name='FAST' Value='1'/><FBNetwork> | R has no input FAST
            """)
    void whatForteWouldRefuseOfAResourceIsRefused(String right, String wrong, String cause) throws IOException {
        Path file = system(step("one"), step("two"), started("A.one.GO"), BOTH);
        String text = Files.readString(file);
        int resource = text.indexOf("<Resource");
        Files.writeString(
                file, text.substring(0, resource) + text.substring(resource).replace(right, wrong));

        assertThat(commands.check(2, file)).contains("Plant.sys:", cause);
    }

    @Test
    void aBlockThatIsNotMappedNeverRunsAndIsNamed() throws IOException {
        BlockXml first = step("one")
                .block("late", "Step")
                .wire("Event", "one.DONE late.GO")
                .wire("Data", "late.N one.IN");
        Path file = system(first, step("two"), started("A.one.GO"), "<Mapping From='A.one' To='Plc.R'/>");

        assertThat(commands.holds("AX AG (Plant.A.one.N == 6 and Plant.A.late.N == 0 and Plant.B.two.N == 0)", file))
                .isTrue();
        assertThat(commands.check(1, file)).contains("A.late never runs, since it is not mapped", "B.two never runs");
    }

    @Test
    void aMappingThatLeadsNowhereIsRefused() throws IOException {
        assertThat(commands.check(
                        2, system(step("one"), step("two"), started("A.one.GO"), BOTH.replace("B.two", "B.tow"))))
                .contains("names B.tow");
        assertThat(commands.check(
                        2, system(step("one"), step("two"), started("A.one.GO"), BOTH.replace("Plc.R", "Plc.S"))))
                .contains("Plc.S, which is no resource");
    }

    @Test
    void anInitThatNothingSendsComesOnlyToAPartThatIsCheckedAlone() throws IOException {
        Path file = system(step("one"), step("two"), started("A.one.INIT"), BOTH);
        assertThat(commands.holds("AX AG (Plant.A.one.N == 9 and Plant.B.two.N == 0)", file))
                .isTrue();
        assertThat(commands.check(1, file)).contains("B.two never gets its INIT");

        assertThat(commands.holds("AX Plant.B.two.N == 9", system(step("one"), step("two"), new BlockXml(""), "")))
                .isTrue();
        Path part = new BlockXml("Part")
                .in("INIT")
                .block("one", "Step")
                .block("two", "Step")
                .wire("Event", "INIT one.INIT")
                .write(project, "sub");
        assertThat(commands.holds("AX AG (Part.one.N == 9 and Part.two.N == 0)", part))
                .isTrue();
    }

    @Test
    void theResourceStartsFirstAndOtherRestartsInAnyOrder() throws IOException {
        assertThat(commands.holds("EX Plant.A.one.N == 6 and EX Plant.A.one.N == 9", racingRestarts(2)))
                .isTrue();

        BlockXml first = step("one").block("r", "E_RESTART").wire("Event", "r.COLD one.GO");
        Path file = system(first, step("two"), started("A.one.INIT"), BOTH + "<Mapping From='A.r' To='Plc.R'/>");
        assertThat(commands.holds("AX Plant.A.one.N == 6", file)).isTrue();
    }

    @Test
    void andSoDoSeven() throws IOException {
        assertThat(commands.holds("EX Plant.A.one.N == 6 and EX Plant.A.one.N >= 7", racingRestarts(7)))
                .as("both orders")
                .isTrue();
    }

    @Test
    void aStartWithTooManyOrdersIsRefused() throws IOException {
        assertThat(commands.check(2, racingRestarts(12))).contains("A.r1.COLD", "from one E_RESTART");
    }

    @Test
    void restartsThatMeetInDifferentRoundsHaveOneOrder() throws IOException {
        BlockXml first = step("one").block("r", "E_RESTART").wire("Event", "r.COLD one.INIT");
        for (int number = 0; number < 12; number++) {
            first.block("r" + number, "E_RESTART")
                    .block("s" + number, "E_SPLIT_2")
                    .wire("Event", "r%1$s.COLD s%1$s.EI".formatted(number));
            first.block("m" + number, "E_SPLIT_2").wire("Event", "s%1$s.EO1 m%1$s.EI".formatted(number));
            if (number > 0) {
                first.wire("Event", "m%s.EO1 s%s.EI".formatted(number, number - 1));
            }
        }

        assertThat(commands.holds("AX Plant.A.one.N == 9", system(first, step("two"), new BlockXml(""), "")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 24})
    void aFaultInOneOrderOfTheStartHidesNoOther(int bystanders) throws IOException {
        new BlockXml("Calc")
                .in("GO", "SET")
                .out("DONE")
                .vars("Output", "N INT", "D INT")
                .on("GO", "N := 10 / D;")
                .on("SET", "D := 2;")
                .write(project, "fbt");
        BlockXml top = new BlockXml("Top")
                .in("REQ")
                .block("first", "E_RESTART")
                .block("second", "E_RESTART")
                .block("c", "Calc")
                .wire("Event", "first.COLD c.GO", "second.COLD c.SET");
        for (int number = 0; number < bystanders; number++) {
            top.block("r" + number, "E_RESTART")
                    .block("s" + number, "E_SPLIT_2")
                    .wire("Event", "r%1$s.COLD s%1$s.EI".formatted(number));
        }
        Path file = top.write(project, "fbt");

        assertThat(commands.holds("EX Top.c.N == 5", file)).isTrue();
        assertThat(commands.check(1, file)).contains("no_division_by_zero");
    }

    private Path racingRestarts(int count) throws IOException {
        BlockXml first = step("one");
        for (int number = 0; number < count; number++) {
            first.block("r" + number, "E_RESTART")
                    .wire("Event", "r%s.COLD one.%s".formatted(number, number == 0 ? "INIT" : "GO"));
        }
        return system(first, step("two"), new BlockXml(""), "");
    }

    @Test
    void aFolderChecksASystemUnlessItsModelsCheckEveryApplication() throws IOException {
        BlockXml dividing = new BlockXml("")
                .block("start", "E_RESTART")
                .block("two", "Step", "IN=0")
                .wire("Event", "start.COLD two.GO");
        var _ = system(step("one"), dividing, new BlockXml(""), "");
        model("a", "\"Plant.sys\" with application \"A\"", "instance plc : A");
        assertThat(commands.check(1, project)).contains("Plant.sys: ", "no_division_by_zero");

        var _ = system(step("one"), step("two"), new BlockXml(""), "");
        model("b", "\"Plant.sys\" with application \"B\"", "instance plc : B");
        assertThat(commands.check(1, project)).contains("b.tnces: ").doesNotContain("Plant.sys: ");
    }

    @Test
    void aFolderChecksABlockThatIsImportedButHasNoInstance() throws IOException {
        new BlockXml("Step")
                .in("GO")
                .vars("Output", "N INT")
                .on("GO", "N := 6 / N;")
                .write(project, "fbt");
        model("a", "\"Step.fbt\"\nmodule Idle { place p = 1 }", "instance idle : Idle");

        assertThat(commands.check(1, project)).contains("a.tnces: ok", "no_division_by_zero");
    }

    @Test
    void aFolderPassesOverXmlOfAnotherProgram() throws IOException {
        Files.writeString(project.resolve("editor.sys"), "<?xml version='1.0'?><settings/>");

        assertThat(commands.check(0, project, "--range", "IN=1..2")).contains("Step.fbt: ok", "1 other file");
    }

    private void model(String name, String imported, String instance) throws IOException {
        Files.writeString(
                project.resolve(name + ".tnces"),
                "import %s\nallow deadlock in C\nallow no_standstill\nconfiguration C { %s }"
                        .formatted(imported, instance));
    }

    private static BlockXml step(String name) {
        return new BlockXml("").block(name, "Step");
    }

    private static BlockXml started(String event) {
        return new BlockXml("").wire("Event", "START.COLD " + event);
    }

    private Path system(BlockXml first, BlockXml second, BlockXml resource, String mappings) throws IOException {
        return Files.writeString(project.resolve("Plant.sys"), """
                <System Name="Plant">
                <Application Name="A"><SubAppNetwork>%s</SubAppNetwork></Application>
                <Application Name="B"><SubAppNetwork>%s</SubAppNetwork></Application>
                <Device Name="Plc"><Resource Name="R" Type="EMB_RES"><FBNetwork>%s</FBNetwork></Resource></Device>
                %s</System>""".formatted(
                        first.network(), second.network(), resource.network(), mappings));
    }
}
