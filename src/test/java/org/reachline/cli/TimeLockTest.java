package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a user gets for a loop that takes no time, in a small model and in one that is too large to go through. */
final class TimeLockTest {
    private static final String FORGOTTEN_GUARD = "transition seen : a -> b when down  transition gone : b -> a";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void aForgottenGuardFailsWithATraceThatReplays(int lamps) throws IOException {
        Path traces = folder.resolve("traces");

        assertThat(check(FORGOTTEN_GUARD, lamps, "", "--traces=" + traces)
                        .expect(1)
                        .out())
                .contains("PROPERTY no_time_lock FAILS", "monitor.gone fires for ever, in no time");

        try (Stream<Path> files = Files.list(traces)) {
            Path trace = files.findAny().orElseThrow();
            CommandRun.of("replay", folder.resolve("model.tnces"), trace).expect(0);
            Files.writeString(trace, Files.readString(trace).replaceFirst("\\[\\{.*}]", "[]"));
            assertThat(CommandRun.of("replay", folder.resolve("model.tnces"), trace)
                            .expect(1)
                            .out())
                    .contains("no time lock");
        }
        check(FORGOTTEN_GUARD, lamps, "allow no_time_lock in Cell", "--json").expect(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                FORGOTTEN_GUARD + " when not down",
                "transition rise : -> b when down and not b  transition drop : b -> when not down"
            })
    void guardsThatExcludeEachOtherProveThereIsNoneAtAnySize(String monitor) throws IOException {
        assertThat(check(monitor, 30, "", "--json").expect(0).out())
                .contains("\"name\":\"no_time_lock\",\"holds\":true");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void aLoopThatCanBeLeftIsNoTimeLock(int lamps) throws IOException {
        String leavable =
                FORGOTTEN_GUARD + "  place rest  transition leave : b -> rest  transition back : rest[9, inf] -> a";

        assertThat(check(leavable, lamps, "deny time_lock_undecided", "--json")
                        .expect(0)
                        .out())
                .contains("\"name\":\"no_time_lock\",\"holds\":true");
    }

    /** With 30 lamps the model has over 1e9 states. */
    private CommandRun check(String monitor, int lamps, String rule, String option) throws IOException {
        String instances = IntStream.range(0, lamps)
                .mapToObj("instance l%d : Lamp "::formatted)
                .collect(Collectors.joining());
        String text = """
            module Lamp { place dark = 1, lit  anytime transition light : dark -> lit }
            module Press { output condition down = low  place high = 1, low
              transition fall : high[5, inf] -> low  transition rise : low[5, inf] -> high }
            module Monitor { input condition down  place a = 1, b  %s }
            configuration Cell { instance press : Press  instance monitor : Monitor  connect press.down -> monitor.down  %s }
            """.formatted(monitor, instances);
        Path model = Files.writeString(folder.resolve("model.tnces"), text + rule);
        return CommandRun.of("check", "--cluster=", "--threads=2", "--data=" + folder.resolve("data"), option, model);
    }
}
