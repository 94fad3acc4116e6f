package org.reachline.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A table of forbidden combinations leaves another long rest for nearly each mix of its places. The checks run as processes of their own,
 * whose heap their memory limits.
 */
final class InterlockTablesTest {
    private static final int VALVES = 18;
    private static final int ROWS = 1000;

    @TempDir
    Path folder;

    @Test
    void aCompositionRunsOutOfItsMemoryBeforeTheHeapIsFull() throws Exception {
        CommandRun run = check(table(), "--method=compose").expect(3);

        assertThat(run.out() + run.err()).contains("the limit of 64 MiB is reached");
    }

    @Test
    void aTableThatAKeptGraphCannotAffordGetsItsVerdict() throws Exception {
        check("", "--keep-graph").expect(0);

        check(table(), "--method=auto").expect(0);
    }

    /** It holds, since each row has a valve that is both open and shut. */
    private static String table() {
        Random random = new Random(1);
        return Stream.generate(
                        () -> random.ints(0, VALVES).distinct().limit(4).boxed().toArray())
                .limit(ROWS)
                .map("not (v%d.open and v%d.shut and v%d.open and v%4$d.open and v%4$d.shut)"::formatted)
                .collect(joining(" and\n", "invariant interlocks : ", ""));
    }

    private CommandRun check(String invariant, String option) throws IOException, InterruptedException {
        String valves = IntStream.range(0, VALVES)
                .mapToObj("instance v%d : Valve\n"::formatted)
                .collect(joining());
        Path model = Files.writeString(folder.resolve("model.tnces"), """
                module Valve { place shut = 1, open  transition up : shut -> open  transition down : open -> shut }
                configuration C { %s %s }
                """.formatted(valves, invariant));
        return CommandRun.launch(
                folder,
                "env",
                "JAVA_TOOL_OPTIONS=-XX:+ExitOnOutOfMemoryError",
                Main.launcher(),
                "check",
                model,
                option,
                "--data=data",
                "--threads=1",
                "--memory=64m");
    }
}
