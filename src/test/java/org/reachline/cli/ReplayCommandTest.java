package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.testing.Models;

class ReplayCommandTest {
    private static final String TRACE = """
            {"kind": "deadlock", "configuration": "Slow", "trace": [
              {"fire": ["cyl.start", "ctl.go"]}, {"wait": 3, "fire": ["ctl.reached", "cyl.arrive"]},
              {"wait": 2, "fire": ["ctl.wear"]}, {"wait": 0, "switch": "derate"},
              {"wait": 0, "fire": ["ctl.go", "cyl.start"]}, {"wait": 5, "fire": ["ctl.reached", "cyl.arrive"]},
              {"wait": 2, "fire": ["ctl.wear"]} ]}
            """;

    @TempDir
    Path folder;

    @Test
    void showsEachStateOfATraceThatHolds() throws IOException {
        assertThat(replay("\uFEFF" + TRACE).expect(0).out())
                .contains("Fast: ctl.idle cyl.retracted", "Step 7, time 12: ctl.wear", "Slow: ctl.worn cyl.extended");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "wait": 5                | "wait": 4                             | entry 6 is not an edge
            "cyl.start", "ctl.go"    | "ctl.go"                              | entry 1 is not an edge
            "cyl.start", "ctl.go"    | "cyl.start", "ctl.go", "ctl.go"       | entry 1 is not an edge
            "cyl.start", "ctl.go"    | "cyl.start", "ctl.run"                | entry 1 is not an edge
            "derate"                 | "uprate"                              | entry 4 is not an edge
            "wait": 0, "switch"      | "wait": 1, "switch"                   | entry 4 is not an edge
            "Slow"                   | "Fast"                                | ends in Slow
            "ctl.wear"]} ]           | "ctl.release", "cyl.back"]} ]         | no deadlock
            "deadlock"               | "invariant", "invariant": "held_out"  | does not violate
            """)
    void refusesATraceThatDoesNotHold(String right, String wrong, String cause) throws IOException {
        assertThat(replay(TRACE.replace(right, wrong)).expect(1).out()).contains(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "[]",
                "{}",
                "{\"kind\": \"deadlock\", \"configuration\": \"Slow\", \"trace\": [{\"wait\": 0.5}]}"
            })
    void aFileThatIsNoTraceIsBadInput(String content) throws IOException {
        assertThat(replay(content).expect(2).err()).contains("is not a trace file");
    }

    private CommandRun replay(String trace) throws IOException {
        return CommandRun.of(
                "replay",
                Files.writeString(folder.resolve("pusher.tnces"), Models.PUSHER),
                Files.writeString(folder.resolve("trace.json"), trace));
    }
}
