package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Result;
import org.reachline.check.Source;

/** A formula on the sum of places with many values leaves another rest for each value of the first. */
final class LargeSumsTest {
    @TempDir
    Path folder;

    /** It runs as a process of its own, whose heap its memory limits. */
    @ParameterizedTest
    @CsvSource({"auto, 64m, STORED", "compose, 256m, COMPOSED"})
    void theRestsOfASumDoNotFillTheHeap(String method, String memory, Source source) throws Exception {
        check(stores(2500, 2500, ""), "--method=explore");

        CommandRun run = CommandRun.launch(
                folder,
                Main.launcher(),
                "check",
                stores(2500, 2500, "invariant fits : a.full + b.full <= 5000"),
                "--json",
                "--data=data",
                "--threads=1",
                "--memory=" + memory,
                "--method=" + method);

        assertThat(run.err()).doesNotContain("OutOfMemoryError");
        assertThat(sourceOf(run)).isEqualTo(source);
    }

    @ParameterizedTest
    @CsvSource({"a.free + a.full == 100000", "a.full + b.full <= 100005"})
    void aKeptGraphJudgesASumWithMoreRestsThanItCanKeep(String formula) throws IOException {
        check(stores(100_000, 5, ""), "--method=explore");

        assertThat(sourceOf(check(stores(100_000, 5, "invariant i : " + formula), "--method=auto")))
                .isEqualTo(Source.STORED);
    }

    @Test
    void theRestsThatAreNotKeptAreCountedToo() throws IOException {
        Path model = stores(100_000, 5, "");
        check(model, "--method=explore");

        CommandRun run = CommandRun.of(
                "query",
                model,
                "a.full + b.full <= 99000",
                "--json",
                "--data",
                folder.resolve("data"),
                "--threads=1",
                "--memory=512m");

        assertThat(new ObjectMapper()
                        .readTree(run.expect(0).out())
                        .get("states")
                        .asLong())
                .isEqualTo(6 * 99_001 - 15);
    }

    private Path stores(int first, int second, String invariant) throws IOException {
        return Files.writeString(folder.resolve("model.tnces"), """
                module Store(n) { place free = n, full  transition put : free -> full  transition get : full -> free }
                configuration C { instance a : Store(%d)  instance b : Store(%d)  %s }
                """.formatted(first, second, invariant));
    }

    private CommandRun check(Path model, String method) {
        return CommandRun.of(
                        "check",
                        model,
                        "--json",
                        method,
                        "--keep-graph",
                        "--data",
                        folder.resolve("data"),
                        "--threads=1",
                        "--memory=512m")
                .expect(0);
    }

    private static Source sourceOf(CommandRun run) throws IOException {
        return ((Result.Complete) run.expect(0).results().getFirst())
                .configurations()
                .getFirst()
                .reuse()
                .source();
    }
}
