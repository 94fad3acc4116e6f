package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NoEffectWarningTest {
    private static final String WASH = """
            constant FILL = 2
            module Tank { place idle = 1  transition fill : idle[FILL, FILL] -> idle }
            configuration Wash { instance tank : Tank }
            """;
    private static final String FORGOTTEN = WASH + "mode Recipe = Light, Heavy(FILL = 5)\n";
    private static final String WARNING = "no configuration has the mode Recipe";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"--no-reuse", "--verdicts-only"})
    void itCanBeDeniedAndAllowed(String option) throws IOException {
        assertThat(check(FORGOTTEN, option).expect(0).out()).contains(WARNING);
        assertThat(check(FORGOTTEN + "deny no_effect", option).expect(1).out()).contains(WARNING);
        assertThat(check(FORGOTTEN + "allow no_effect", option).expect(0).out()).doesNotContain(WARNING);
        check(WASH + "deny no_effect", option).expect(0);
    }

    @Test
    void theGateStopsOnlyANewOne() throws IOException {
        String denied = FORGOTTEN + "deny no_effect\n";
        String old = "--against=" + Files.writeString(folder.resolve("old.tnces"), denied);
        check("\n" + denied, old, "--new-only").expect(0);
        assertThat(check(denied + "mode Tools = Sharp, Blunt", old, "--new-only")
                        .expect(1)
                        .out())
                .contains("no configuration has the mode Tools");
    }

    private CommandRun check(String text, String... options) throws IOException {
        Object[] command = {
            "check", Files.writeString(folder.resolve("main.tnces"), text), "--data", folder.resolve("data")
        };
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }
}
