package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A net with data that the reader does not know gets its counts and findings, but no pass. */
final class ToolDataTest {
    private static final String NET = """
            <pnml><net id='n'><place id='p'><initialMarking><text>1</text></initialMarking></place><transition id='t'/>
            <arc source='p' target='t'/>%s
            <toolspecific tool='Other'><place id='own'><initialMarking><text>5</text></initialMarking></place></toolspecific>
            </net></pnml>
            """;

    @TempDir
    Path folder;

    @Test
    void aPassIsUndecidedUntilTheToolIsIgnored() throws IOException {
        String loop = NET.formatted("<arc source='t' target='p'/>");

        assertThat(check(loop, "--ignore-tool-data=Another").expect(3).out())
                .contains("UNDECIDED: tool_data Other", "1 state, 1 edge", "net.pnml:3:", "<place>");
        assertThat(check(loop, "--ignore-tool-data=Other").expect(0).out()).doesNotContain("tool_data");
    }

    @Test
    void aFindingStands() throws IOException {
        assertThat(check(NET.formatted(""), "--no-reuse").expect(1).out())
                .contains("DEADLOCK", "2 states, 1 edge", "tool_data Other");
    }

    @Test
    void anExportSaysWhatItsGraphLeavesOut() throws IOException {
        Path file = Files.writeString(folder.resolve("net.pnml"), NET.formatted(""));

        assertThat(CommandRun.of(
                                "export",
                                "--cluster=",
                                "--data=" + folder.resolve("data"),
                                file,
                                "-o",
                                folder.resolve("g.aut"))
                        .expect(0)
                        .err())
                .contains("net.pnml:3:", "without the data of Other", "<place>");
    }

    private CommandRun check(String net, String option) throws IOException {
        Path file = Files.writeString(folder.resolve("net.pnml"), net);
        return CommandRun.of("check", "--cluster=", "--threads=1", "--data=" + folder.resolve("data"), option, file);
    }
}
