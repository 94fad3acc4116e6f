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

/** The plant and the controller only get from an I/O block or an adapter what FORTE would pass on. */
class BlockOutputsTest {
    @TempDir
    Path folder;

    private BlockCommands commands;

    @BeforeEach
    void writeTypes() throws IOException {
        commands = new BlockCommands(folder);
        new BlockXml("QX")
                .in("INIT QI", "REQ QI OUT")
                .out("INITO QO", "CNF QO")
                .vars("Input", "QI BOOL", "OUT BOOL")
                .vars("Output", "QO BOOL")
                .write(folder, "fbt");
        new BlockXml("IX").in("INIT QI").out("IND").vars("Input", "QI BOOL").write(folder, "fbt");
        new BlockXml("Note")
                .in("E")
                .vars("Output", "SEEN BOOL")
                .on("E", "SEEN := TRUE;")
                .write(folder, "fbt");
    }

    @ParameterizedTest
    @CsvSource({
        "QX, OUT, TRUE, true, true, AF plc.out_OUT",
        "QX, OUT, TRUE, true, false, AF plc.out_OUT",
        "QX, OUT, TRUE, false, true, AG not (plc.out_OUT or plc.out.QO)",
        "QX, OUT, FALSE, true, true, AG not (plc.out_OUT or plc.out.QO)",
        "PUBLISH_1, SD_1, TRUE, true, true, AF plc.out_SD_1",
        "PUBLISH_1, SD_1, TRUE, true, false, AG not plc.out_SD_1",
        "PUBLISH_1, SD_1, FALSE, true, true, AG not plc.out_SD_1"
    })
    void anOutputIsWrittenOnlyAfterAnInitAndWithQi(
            String type, String pin, String qualifier, boolean initialized, boolean requested, String formula)
            throws IOException {
        BlockXml top = new BlockXml("Top").in("INIT", "GO").block("out", type, "QI=" + qualifier, pin + "=BOOL#TRUE");
        top.wire("Event", initialized ? new String[] {"INIT out.INIT"} : new String[0]);
        top.wire("Event", requested ? new String[] {"GO out.REQ"} : new String[0])
                .write(folder, "sub");

        assertThat(commands.holds(formula, plant("sub", "GO"))).isTrue();
    }

    @Test
    void anInitThatIsOnlyAssumedMayOrMayNotHaveWrittenTheOutput() throws IOException {
        new BlockXml("Top").in("GO").block("out", "QX", "QI=TRUE", "OUT=TRUE").write(folder, "sub");

        assertThat(commands.holds("EF plc.out_OUT and EG not plc.out_OUT", plant("sub", "GO")))
                .isTrue();
    }

    @Test
    void anInputIndicatesNothingUnlessItsInitHadQi() throws IOException {
        for (boolean qualifier : new boolean[] {true, false}) {
            new BlockXml("Top")
                    .block("door", "IX", "QI=" + qualifier)
                    .block("note", "Note")
                    .wire("Event", "door.IND note.E")
                    .write(folder, "sub");
            Path model = plant("sub", "door_IND");

            assertThat(commands.holds("EF plc.note.SEEN", model)).isEqualTo(qualifier);
            assertThat(commands.check(qualifier ? 1 : 0, model).contains("plc.door never serves"))
                    .isEqualTo(!qualifier);
        }
    }

    @Test
    void anAdaptersDataLeavesOnlyWithItsEvent() throws IOException {
        new BlockXml("Link").out("SET ON").vars("Output", "ON BOOL").write(folder, "adp");
        for (boolean sends : new boolean[] {true, false}) {
            new BlockXml("Top")
                    .in("GO")
                    .adapter("Plugs", "p", "Link")
                    .on("GO", "p.ON := TRUE;", sends ? "p.SET" : "")
                    .write(folder, "fbt");

            assertThat(commands.holds("EF plc.p_ON", plant("fbt", "GO"))).isEqualTo(sends);
        }
    }

    private Path plant(String extension, String event) throws IOException {
        return Files.writeString(folder.resolve("main.tnces"), """
                import "Top.%s"
                allow deadlock in C
                allow no_standstill
                module Once { output event go = fire  place ready = 1  transition fire : ready[1, 1] -> }
                configuration C { instance once : Once  instance plc : Top  connect once.go -> plc.%s }
                """.formatted(extension, event));
    }
}
