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

/** A name means the type or the constant that it means in 4diac, and never a namesake. */
class BlockPackagesTest {
    @TempDir
    Path folder;

    private BlockCommands commands;
    private Path project;

    @BeforeEach
    void start() {
        commands = new BlockCommands(folder);
        project = folder.resolve("project");
    }

    @ParameterizedTest
    @CsvSource({
        "Motor, '', '', 3",
        "drives::Motor, '', '', 2",
        "Motor, drives, '', 2",
        "Motor, '', drives::Motor, 2",
        "Motor, '', DRIVES::*, 2",
        "Motor, simulation, drives::*, 1"
    })
    void aTypeIsSoughtByItsPackageBeforeItsPlace(String type, String own, String imported, int expected)
            throws IOException {
        setter("Motor", "simulation", "1").write(project, "fbt");
        setter("Motor", "drives", "2").write(project.resolve("drives"), "fbt");
        setter("Motor", "iec61499::events", "3").write(project.resolve("standard"), "fbt");

        assertThat(commands.holds(
                        "AX Top.it.N == " + expected,
                        top(type).inPackage(own, imported).write(project, "fbt")))
                .isTrue();
    }

    @Test
    void twoFilesOfOneFolderMayImportDifferentTypesOfOneName() throws IOException {
        setter("Motor", "a", "1").write(project.resolve("a"), "fbt");
        setter("Motor", "b", "2").write(project.resolve("b"), "fbt");
        new BlockXml("Inner")
                .inPackage("", "b::Motor")
                .in("INIT")
                .block("it", "Motor")
                .wire("Event", "INIT it.INIT")
                .write(project, "fbt");
        Path top = top("Motor")
                .inPackage("", "a::Motor")
                .block("inner", "Inner")
                .wire("Event", "INIT inner.INIT")
                .write(project, "fbt");

        assertThat(commands.holds("AX (Top.it.N == 1 and Top.inner.it.N == 2)", top))
                .isTrue();
        assertThat(commands.check(2, top("Motor").inPackage("", "a::*", "b::*").write(project, "fbt")))
                .contains("write its package");
    }

    @ParameterizedTest
    @CsvSource({
        "Motor, simulation, ''",
        "drives::Motor, simulation, ''",
        "drives::Motor, '', ''",
        "dosing::ADD_2, '', ''",
        "ADD_2, '', dosing::ADD_2"
    })
    void aTypeWhoseLibraryIsForgottenIsNotTakenFromANamesake(String type, String present, String imported)
            throws IOException {
        setter("Motor", present, "1").write(project, "fbt");

        assertThat(commands.check(2, top(type).inPackage("", imported).write(project, "fbt")))
                .containsPattern("Top.fbt:\\d+:\\d+: no file defines the type '" + type);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD_2", "dosing::ADD_2", "E_DELAY", "dosing::E_CYCLE", "dosing::E_RESTART", "PUBLISH_1"})
    void aUsersTypeIsReadThoughOneOfItsNameIsBuiltIn(String type) throws IOException {
        setter(type.replace("dosing::", ""), type.contains("::") ? "dosing" : "", "13")
                .write(project, "fbt");

        assertThat(commands.holds("AX Top.it.N == 13", top(type).write(project, "fbt")))
                .isTrue();
    }

    @Test
    void aUsersServiceBlockIsNotTakenForAStandardFunction() throws IOException {
        BlockXml.function("F_ADD", "ANY_NUM").inPackage("dosing").write(project, "fbt");

        assertThat(commands.check(
                        2, new BlockXml("Top").block("it", "dosing::F_ADD").write(project, "fbt")))
                .contains("the service block F_ADD");
    }

    @ParameterizedTest
    @CsvSource({
        "hoist::Limits::MOST, '', 50",
        "crane::Limits::MOST, hoist::Limits, 5",
        "Limits::MOST, hoist::Limits, 50",
        "Limits::MOST, hoist::*, 50",
        "MOST, hoist::Limits::MOST, 50",
        "MOST, crane::Limits::*, 5"
    })
    void aConstantIsOfThePackageThatIsNamedOrImported(String name, String imported, int expected) throws IOException {
        limits(project, "crane", 5);
        limits(project.resolve("hoist"), "hoist", 50);
        Path top = new BlockXml("Top")
                .inPackage("", imported)
                .in("INIT")
                .vars("Output", "N INT", "FIRST INT " + name)
                .on("INIT", "N := " + name + ";")
                .write(project, "fbt");

        assertThat(commands.holds("AX (Top.N == %1$s and Top.FIRST == %1$s)".formatted(expected), top))
                .isTrue();
    }

    @Test
    void aConstantWhoseLibraryIsForgottenIsNotTakenFromANamesake() throws IOException {
        limits(project, "crane", 5);

        assertThat(commands.check(2, setter("Top", "", "hoist::Limits::MOST").write(project, "fbt")))
                .contains("HOIST::LIMITS::MOST");
    }

    @ParameterizedTest
    @CsvSource({
        "TWICE, hoist, press::Limits::TWICE, 200",
        "TWICE, hoist, press::Limits::*, 200",
        "Limits::TWICE, press, hoist::*, 200",
        "TWICE, hoist, '', 2"
    })
    void aConstantIsNotTakenFromANamesakeWithTheSameText(String name, String own, String imported, int expected)
            throws IOException {
        limits(project.resolve("hoist"), "hoist", 1);
        limits(project.resolve("press"), "press", 100);

        assertThat(commands.holds("AX Top.N == " + expected, reader(name, own, imported)))
                .isTrue();
    }

    @Test
    void namesakesThatAreEquallyNearMustHaveOneValue() throws IOException {
        limits(project.resolve("hoist"), "hoist", 1);
        limits(project.resolve("press"), "press", 1);
        Path top = reader("Limits::TWICE", "", "hoist::*", "press::*");
        assertThat(commands.holds("AX Top.N == 2", top)).isTrue();

        limits(project.resolve("press"), "press", 100);
        assertThat(commands.check(2, top)).contains("has another value");
        assertThat(commands.check(2, reader("TWICE", "hoist", "forgotten::Limits::TWICE")))
                .contains("TWICE is not declared");
    }

    @Test
    void aForgottenGroupThatIsImportedWholeIsNotReplacedByANamesake() throws IOException {
        limits(project.resolve("hoist"), "hoist", 1);
        Path top = reader("TWICE", "hoist", "press::Limits::*");

        assertThat(commands.run("query", top, "Top.N == 2").exitCode())
                .as("the exit code without the imported group")
                .isEqualTo(2);
    }

    @Test
    void aPackageOrGroupThatIsThereDoesNotHideAnOlderName() throws IOException {
        limits(project.resolve("hoist"), "hoist", 1);
        setter("Motor", "util", "1").write(Files.createDirectories(project.resolve("util")), "fbt");
        Files.writeString(project.resolve("hoist/Other.gcf"), """
                <GlobalConstants Name="Other"><CompilerInfo packageName="hoist"/><GlobalConstants>
                <VarDeclaration Name="LOW" Type="INT" InitialValue="1"/></GlobalConstants></GlobalConstants>""");

        assertThat(commands.holds("AX Top.N == 2", reader("TWICE", "hoist", "util::*", "hoist::Other::*")))
                .isTrue();
    }

    private Path reader(String constant, String own, String... imports) throws IOException {
        return new BlockXml("Top")
                .inPackage(own, imports)
                .in("INIT")
                .vars("Output", "N INT")
                .on("INIT", "N := " + constant + ";")
                .write(project, "fbt");
    }

    @Test
    void aCopyOfAProjectGivesItNoConstants() throws IOException {
        for (String place : new String[] {"backup", "types"}) {
            setter("Motor", "", "Limits::MOST").write(project.resolve(place), "fbt");
            limits(project.resolve(place), "", 5);
        }
        Path top = top("Motor").write(project, "fbt");
        assertThat(commands.holds("AX Top.it.N == 5", top)).isTrue();

        limits(project.resolve("types"), "", 6);
        assertThat(commands.check(2, top)).contains("backup/Motor.fbt or", "types/Motor.fbt");
        Files.delete(project.resolve("backup/Motor.fbt"));
        assertThat(commands.holds("AX Top.it.N == 6", top)).isTrue();
    }

    private static void limits(Path place, String own, int value) throws IOException {
        Files.writeString(Files.createDirectories(place).resolve("Limits.gcf"), """
                <GlobalConstants Name="Limits"><CompilerInfo packageName="%s"/><GlobalConstants>
                <VarDeclaration Name="MOST" Type="INT" InitialValue="%s"/>
                <VarDeclaration Name="TWICE" Type="INT" InitialValue="MOST * 2"/></GlobalConstants></GlobalConstants>""".formatted(own, value));
    }

    private static BlockXml top(String type) {
        return new BlockXml("Top").in("INIT").block("it", type).wire("Event", "INIT it.INIT");
    }

    private static BlockXml setter(String name, String own, String value) {
        return new BlockXml(name)
                .inPackage(own)
                .in("INIT")
                .vars("Output", "N INT")
                .on("INIT", "N := " + value + ";");
    }
}
