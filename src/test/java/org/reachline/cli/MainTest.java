package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.cli.option.SizeConverter;

class MainTest {
    @Test
    void commandsAtEveryDepthTellTheVersion() {
        for (String line : List.of("--version", "check --version", "cluster up --version")) {
            assertThat(CommandRun.of((Object[]) line.split(" ")).expect(0).out())
                    .startsWith("Reachline ");
        }
    }

    @Test
    void aMisspeltCommandGetsASuggestion() {
        assertThat(CommandRun.of("chek").expect(2).err()).contains("reachline check");
    }

    @Test
    void helpListsTheCommandsAndTheirOptions() {
        assertThat(CommandRun.of("--help").expect(0).out()).contains("check", "submit", "cluster", "generate");
        assertThat(CommandRun.of("help", "submit").expect(0).out()).contains("--no-reuse");
        assertThat(CommandRun.of("cluster", "up", "--help").expect(0).out()).contains("--nodes");
    }

    @Test
    void outputThatCannotBeWrittenIsNoSuccess() {
        PrintWriter closed = new PrintWriter(new StringWriter());
        closed.close();

        assertThat(Main.run(closed, new PrintWriter(new StringWriter()), "--version"))
                .isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"1048576, 1048576", "512m, 536870912", "1.5G, 1610612736", "4GiB, 4294967296", "2048 kB, 2097152"})
    void sizesAreReadAsPeopleWriteThem(String text, long bytes) {
        assertThat(new SizeConverter().convert(text)).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "check -heavy.tnces a",
                "check a -V2.tnces",
                "export -hot.tnces a",
                "replay -h.tnces a",
                "submit -hV.tnces"
            })
    void aFileWhoseNameBeginsLikeAnOptionForHelpIsRefused(String line) {
        assertThat(CommandRun.of((Object[]) line.split(" ", -1)).expect(2).err())
                .contains("If that is a file");
    }

    @Test
    void shortOptionsMayStillBeJoined(@TempDir Path folder) {
        CommandRun.of("check", "-hV").expect(0);
        CommandRun.of("generate", "net", "kanban", 2, "-o" + folder).expect(0);

        assertThat(folder.resolve("main.pnml")).exists();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"submit --cluster= ", "check a --traces ", "check a --data=", "export a --format=parquet -o "})
    void anEmptyNameIsNotTheWorkingFolder(String line) {
        assertThat(CommandRun.of((Object[]) line.split(" ", -1)).expect(2).err())
                .contains("the name is empty");
    }
}
