package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.testing.ReservedPorts;

/** How the files of a controller are found and read, and what is refused. */
class BlockFilesTest {
    @TempDir
    Path folder;

    private BlockCommands commands;
    private Path project;

    @BeforeEach
    void start() {
        commands = new BlockCommands(folder);
        project = folder.resolve("project");
    }

    @Test
    void typesAndConstantsComeFromTheLibrariesInTheirOrderUnlessTheyLieBesideTheBlock() throws IOException {
        Path top = top().write(project, "fbt");
        setter("1").write(folder.resolve("first/deep"), "fbt");
        setter("my::Limits::TWO").write(folder.resolve("second"), "fbt");
        Files.writeString(folder.resolve("second/Limits.gcf"), """
                <GlobalConstants Name="Limits"><CompilerInfo packageName="my"/><GlobalConstants>
                <VarDeclaration Name="ONE" Type="INT" InitialValue="INT#1"/><VarDeclaration Name="TWO" Type="INT" InitialValue="ONE + 1"/>
                </GlobalConstants></GlobalConstants>""");
        String first = "--library=" + folder.resolve("first");
        String second = "--library=" + folder.resolve("second");

        assertThat(commands.check(2, top))
                .containsPattern("Top.fbt:\\d+:\\d+: no file defines the type 'my::Setter' of set");
        assertThat(commands.holds("EF Top.set.N == 1", top, first, second)).isTrue();
        assertThat(commands.holds("EF Top.set.N == 2", top, second, first)).isTrue();
        setter("3").write(project, "fbt");
        assertThat(commands.holds("EF Top.set.N == 3", top, first)).isTrue();
    }

    @Test
    void aFolderStandsForTheBlocksThatNothingInItUses() throws IOException {
        Path models = folder.resolve("models");
        new BlockXml("Relay").in("I").on("I", "").write(models, "fbt");
        new BlockXml("Spare").in("I").on("I", "").write(models.resolve("lib"), "fbt");
        new BlockXml("Top").in("GO").block("a", "Relay").wire("Event", "GO a.I").write(models, "sub");

        assertThat(commands.check(0, models)).contains("Top.sub: ok", "Spare.fbt: ok", "left out 1 library file");
        assertThat(commands.check(0, models, "--library", models.resolve("lib")))
                .contains("Top.sub: ok", "left out 2 library files");

        Files.writeString(
                models.resolve("Line.sys"),
                "<System Name='Line'><Application Name='A'><SubAppNetwork><FB Name='a' Type='Relay'/></SubAppNetwork></Application></System>");
        assertThat(commands.check(0, models)).contains("Line.sys: ok", "left out 3 library files");
    }

    @Test
    void aFolderPassesOverOtherProgramsFilesOfTheSameEndingsButNotOverAnEmptiedSystem() throws IOException {
        Path models = folder.resolve("models");
        new BlockXml("Relay").in("I").on("I", "").write(models, "fbt");
        Files.writeString(models.resolve("CONFIG.SYS"), "FILES=40");
        Files.writeString(models.resolve("night.sub"), "universe = vanilla");

        assertThat(commands.check(0, models)).contains("Relay.fbt: ok", "2 other files");

        Files.write(models.resolve("Line.sys"), new byte[512]);
        assertThat(commands.check(2, models)).contains("Line.sys:1:1");
    }

    @Test
    void aTypeThatCouldBeTwoDifferentFilesIsRefused() throws IOException {
        Path top = top().write(project, "fbt");
        setter("1").write(project.resolve("a"), "fbt");
        setter("2").write(project.resolve("b"), "fbt");

        assertThat(commands.check(2, top)).contains("a/Setter.fbt or", "b/Setter.fbt");
    }

    @Test
    void aClusterGetsTheLibrarysFilesAndTheOptions() throws Exception {
        Path top = top().write(project, "fbt");
        setter("5").write(folder.resolve("library"), "fbt");
        Path file = folder.resolve("cluster/cluster.json");
        try {
            CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
            String job = CommandRun.of(
                            "submit",
                            "--cluster",
                            file,
                            top,
                            "--library",
                            folder.resolve("library"),
                            "--range",
                            "set.N=0..4")
                    .expect(0)
                    .out()
                    .strip()
                    .replaceFirst("(?s)\\s.*", "");

            assertThat(CommandRun.of("result", "--cluster", file, "--wait", job)
                            .expect(1)
                            .out())
                    .contains("Top.values_in_range", "set.GO Idle -> OnGO")
                    .doesNotContain("~");
        } finally {
            CommandRun.of("cluster", "down", "--data", folder.resolve("cluster"));
        }
    }

    @Test
    void filesAsEditorsSaveThemAreReadAlike() throws IOException {
        Path file = new BlockXml("Top")
                .in("GO")
                .vars("Output", "N INT")
                .on("GO & N < 3", "N := N + 1; // up\nN := N;")
                .write(project, "fbt");
        String plain = Files.readString(file);
        for (byte[] content : List.of(
                plain.getBytes(UTF_8),
                ("\uFEFF<?xml version='1.0' encoding='utf-8'?>\r\n<!DOCTYPE FBType SYSTEM '../LibraryElement.dtd'>"
                                + plain.replace("\n", "\r\n"))
                        .getBytes(UTF_8),
                ("\r\n <?xml version='1.0'?>" + plain).getBytes(UTF_8),
                ("<?xml version='1.0' encoding='UTF-16'?>" + plain).getBytes(UTF_16),
                plain.replace("&", "&amp;#38;").getBytes(UTF_8))) {
            Files.write(file, content);

            assertThat(commands.holds("EF Top.N == 3 and AG Top.N <= 3", file)).isTrue();
        }
    }

    @Test
    void noEntityIsLoaded() throws IOException {
        Path secret = Files.writeString(folder.resolve("other"), "content");
        Path file = Files.writeString(
                folder.resolve("x.fbt"),
                "<!DOCTYPE FBType [<!ENTITY e SYSTEM '%s'>]><FBType Name='X'>&e;</FBType>".formatted(secret.toUri()));

        assertThat(commands.check(2, file)).contains("cannot read the XML").doesNotContain("content");
    }

    @Test
    void aServiceBlockIsRefusedUnlessItIsDeclaredAsIo() throws IOException {
        new BlockXml("Scanner").out("IND OK").vars("Output", "OK BOOL").write(project, "fbt");
        new BlockXml("Gate").in("EI G").vars("Input", "G BOOL").on("EI[G]", "").write(project, "fbt");
        Path top = new BlockXml("Top")
                .block("scan", "Scanner")
                .block("gate", "Gate")
                .wire("Event", "scan.IND gate.EI")
                .wire("Data", "scan.OK gate.G")
                .write(project, "sub");

        assertThat(commands.check(2, top))
                .containsPattern("Top.sub:\\d+:\\d+: not supported: the service block SCANNER");
        assertThat(commands.check(0, top, "--io", "Scanner")).doesNotContain("never takes");
    }

    @Test
    void damagedOrUnsupportedPartsAreRefusedByName() throws IOException {
        Path file = setter("1").write(project, "fbt");
        String plain = Files.readString(file);
        for (String[] row : new String[][] {
            {"<ST Text=", "<Other Language='C' Text=", "the algorithm OnGO, which is written in C"},
            {
                "<InputVars>",
                "<InOutVars><VarDeclaration Name='BUF' Type='INT'/></InOutVars><InputVars>",
                "VAR_IN_OUT BUF"
            },
            {"<InternalVars>", "<InternalVars><FB Name='inner' Type='X'/>", "internal block inner"},
            {"</EventInputs>", "<Event Name='go'/></EventInputs>", "the event go is declared twice"},
            {"</BasicFB>", "<Algorithm Name='ongo'><ST/></Algorithm></BasicFB>", "the algorithm ongo is declared twice"
            },
            {"Destination='Idle'", "Destination='Gone'", "the state 'Gone' is not declared"}
        }) {
            Files.writeString(file, plain.replace(row[0], row[1]));

            assertThat(commands.check(2, file))
                    .containsPattern("Setter.fbt:\\d+:\\d+: ")
                    .contains(row[2]);
        }
        setter("1").write(project, "fbt");
        assertThat(commands.check(
                        2,
                        new BlockXml("Top")
                                .block("set", "my::Setter", "inner.N=3")
                                .write(project, "fbt")))
                .contains("the parameter inner.N");
        assertThat(commands.check(2, new BlockXml("Loop").block("self", "Loop").write(project, "fbt")))
                .contains("contains itself");
        assertThat(commands.check(2, setter("1").write(project, "fbt"), "--range", "M=0..1"))
                .contains("no variable 'M'");
    }

    @Test
    void aSystemIsStartedByItsResourceAndMayHaveOnlyOne() throws IOException {
        setter("4").write(project, "fbt");
        String system = """
                <System Name="Plant">
                <Application Name="A"><SubAppNetwork><FB Name="set" Type="my::Setter"/></SubAppNetwork></Application>
                <Application Name="B"><SubAppNetwork><FB Name="set" Type="my::Setter"/></SubAppNetwork></Application>
                <Device Name="Plc" Type="FORTE_PC">
                <Resource Name="One" Type="EMB_RES"><FBNetwork><EventConnections>
                <Connection Source="START.COLD" Destination="A.set.GO"/>
                </EventConnections></FBNetwork></Resource>
                <Resource Name="Two" Type="EMB_RES"/>
                </Device>
                <Mapping From="A.set" To="Plc.One"/><Mapping From="B.set" To="Plc.%s"/>
                </System>""";
        Path file = project.resolve("Plant.sys");

        assertThat(commands.holds(
                        "AX (Plant.A.set.N == 4 and Plant.B.set.N == 0)",
                        Files.writeString(file, system.formatted("One"))))
                .isTrue();
        assertThat(commands.check(2, Files.writeString(file, system.formatted("Two"))))
                .contains("several resources");
        assertThat(commands.holds("AX A.set.N == 4", file, "--application", "A"))
                .isTrue();
    }

    private static BlockXml top() {
        return new BlockXml("Top").in("GO").block("set", "my::Setter").wire("Event", "GO set.GO");
    }

    private static BlockXml setter(String value) {
        return new BlockXml("Setter")
                .inPackage("my")
                .in("GO")
                .vars("Output", "N INT")
                .on("GO", "N := " + value + ";");
    }
}
