package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.testing.ReleasedFiles;

/** Checks models in the data folders that a released version left. Its results may be wrong, so nothing is reused. */
class ReleasedDataFolderTest {
    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws IOException {
        ReleasedFiles.unpack(folder);
    }

    @Test
    void storedResultsAreWorkedOutAgain() {
        Result.Complete result = complete(
                CommandRun.of("check", "--json", "--data", folder.resolve("local"), folder.resolve("pusher.tnces"))
                        .expect(1));

        assertThat(result.states()).isEqualTo(8);
        assertThat(result.work().configurationsReused()).isZero();
        assertThat(result.work().exploredStates()).isPositive();
    }

    @Test
    void aWrongPassOrCountDoesNotComeBackFromTheStore(@TempDir Path later) throws IOException {
        ReleasedFiles.unpack("a1a7b0c7-passes.zip", later);
        Path data = later.resolve("local");

        CommandRun.of("check", "--data", data, later.resolve("namesake.tnces")).expect(1);
        assertThat(CommandRun.of("query", "--data", data, later.resolve("gripper.tnces"), "AF g.done")
                        .out())
                .contains("2 of 2 states");
    }

    @Test
    void aCountOfZonesThatSkippedPastTimersDoesNotComeBackEither(@TempDir Path later) throws IOException {
        ReleasedFiles.unpack("7212d2cc-count.zip", later);

        Result.Complete result = complete(
                CommandRun.of("check", "--json", "--data", later.resolve("local"), later.resolve("timers.tnces"))
                        .expect(0));

        assertThat(result.states()).isEqualTo(24);
    }

    @Test
    void storedSpacesAreBuiltAgain() throws IOException {
        Path model = folder.resolve("pusher.tnces");
        Files.writeString(model, Files.readString(model).replaceAll("(?m)^switch .*$", ""));

        Result.Complete result = complete(
                CommandRun.of("check", "--json", "--method", "compose", "--data", folder.resolve("local"), model)
                        .expect(1));

        assertThat(result.work().configurationsReused()).isZero();
        assertThat(result.work().componentsReused()).isZero();
        assertThat(result.work().componentsBuilt()).isEqualTo(2);
    }

    @Test
    void aKilledCheckStartsAgain() {
        Result.Complete result = complete(CommandRun.of(
                        "check",
                        "--json",
                        "--no-reuse",
                        "--threads",
                        2,
                        "--data",
                        folder.resolve("suspended"),
                        folder.resolve("line/main.tnces"))
                .expect(0));

        assertThat(result.work().resumedStates()).isZero();
        assertThat(result.states()).isEqualTo(412_160);
        assertThat(result.edges()).isEqualTo(1_506_317);
    }

    private static Result.Complete complete(CommandRun run) {
        return (Result.Complete) run.results().getFirst();
    }
}
