package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModelFolderTest {
    private static final String DEAD = "module M { place p = 1 } configuration C { instance m : M }";
    private static final String NET = "<?xml version='1.0'?><pnml><net id='n'><place id='p'/></net></pnml>";

    @TempDir
    Path folder;

    @Test
    void everyEntryOfAFolderIsCheckedOrNamedAsLeftOut() throws IOException {
        Path night = Files.createDirectory(folder.resolve("night"));
        Files.writeString(Files.createDirectory(folder.resolve("ada")).resolve("main.tnces"), DEAD);
        Files.createSymbolicLink(night.resolve("r1"), Path.of("../ada"));
        Files.writeString(night.resolve("r2.xml"), NET);
        try (OutputStream packed = new GZIPOutputStream(Files.newOutputStream(night.resolve("r3")))) {
            packed.write(NET.getBytes(UTF_8));
        }
        Files.createSymbolicLink(night.resolve("r4"), Path.of("../gone"));
        Files.createSymbolicLink(night.resolve("loop"), Path.of("."));
        Files.writeString(night.resolve("junit.xml"), "<testsuites/>");

        CommandRun run = CommandRun.of("check", night, "--json", "--data", folder.resolve("data"), "--threads", 1)
                .expect(1);

        assertThat(run.results())
                .map(result -> night.relativize(Path.of(result.model())).toString())
                .containsExactly("r1/main.tnces", "r2.xml", "r3");
        assertThat(run.err())
                .contains(
                        "1 broken link: " + night.resolve("r4"),
                        "1 repeated folder: " + night.resolve("loop"),
                        "1 other file: " + night.resolve("junit.xml"));
    }

    @Test
    void onlyItsRootElementMakesAFileANet() throws IOException {
        Path night = Files.createDirectory(folder.resolve("night"));
        Files.writeString(night.resolve("convert.xsl"), "<?xml version='1.0'?><stylesheet><pnml/></stylesheet>");
        Files.writeString(night.resolve("formulas.xml"), "<!-- for <pnml> --><property-set/>");
        Files.writeString(
                night.resolve("net.xml"),
                NET.replace("?>", "?><!-- <a> --><!DOCTYPE pnml [<!ELEMENT net ANY><!-- <b> -->]><?c <d> ?>"));

        CommandRun run = CommandRun.of("check", night, "--json", "--data", folder.resolve("data"), "--threads", 1)
                .expect(1);

        assertThat(run.results()).map(result -> Path.of(result.model())).containsExactly(night.resolve("net.xml"));
        assertThat(run.err()).contains("2 other files");
    }

    @Test
    void anImportedModelThatNeedsItsConstantsSetIsChecked() throws IOException {
        Path line = Files.createDirectory(folder.resolve("line"));
        Files.writeString(line.resolve("base.tnces"), """
                constant batch = 0
                module M(stock) { place p = stock  transition t : batch * p[1, inf] -> batch * p }
                configuration Small { instance m : M(2) }
                """);
        Files.writeString(
                line.resolve("large.tnces"),
                "import \"base.tnces\" configuration Large { instance m : M(4) } initial Large allow never_entered");

        assertThat(CommandRun.of("check", line, "--set=batch=3", "--json", "--data", folder.resolve("data"))
                        .expect(1)
                        .results())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"initial C", "property p : AG m.p", "switch s : C -> C when not m.p", "allow no_standstill in C"
            })
    void aFileThatNeedsAConfigurationIsLeftOutOnlyIfAModelImportsIt(String text) throws IOException {
        Path line = Files.createDirectory(folder.resolve("line"));
        Files.writeString(line.resolve("part.tnces"), text);
        Files.writeString(line.resolve("model.tnces"), DEAD);
        CommandRun.of("check", line, "--data", folder.resolve("data")).expect(2);

        Files.writeString(line.resolve("model.tnces"), "import \"part.tnces\" " + DEAD);
        CommandRun.of("check", line, "--data", folder.resolve("data")).expect(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rulesAreALibraryHoweverAModelImportsThem(boolean inCycle) throws IOException {
        Path line = Files.createDirectory(folder.resolve("line"));
        Files.createSymbolicLink(
                line.resolve("link.tnces"), Files.writeString(line.resolve("rules.tnces"), "property p : AG m.p"));
        Files.writeString(
                line.resolve("part.tnces"),
                inCycle ? "import \"model.tnces\" import \"rules.tnces\"" : "import \"link.tnces\"");
        Files.writeString(line.resolve("model.tnces"), "import \"part.tnces\" " + DEAD);

        CommandRun.of("check", line, "--data", folder.resolve("data")).expect(1);
    }
}
