package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each of two controllers that are compared gets the options for what it has. */
final class ComparedOptionsTest {
    @TempDir
    Path folder;

    @Test
    void aRevisionMayDropAnInputWithARange() throws IOException {
        assertThat(compare(0, "--range=K=0..3")).doesNotContain("there is no variable");
    }

    @Test
    void aRangeThatGoesWithItsVariableIsALoss() throws IOException {
        assertThat(compare(3, "--range=spare=0..3")).contains("spare is gone");
    }

    @Test
    void aRangeThatNeitherModelKnowsIsRefused() throws IOException {
        assertThat(compare(2, "--range=L=0..3")).contains("there is no variable 'L'");
    }

    private String compare(int exitCode, String option) throws IOException {
        Path old = new BlockXml("Logic")
                .in("GO K")
                .vars("Input", "K INT")
                .vars("Output", "N INT", "spare INT")
                .on("GO", "N := 1;")
                .write(Files.createDirectories(folder.resolve("old")), "fbt");
        Path revision = new BlockXml("Logic")
                .in("GO")
                .vars("Output", "N INT")
                .on("GO", "N := 1;")
                .write(Files.createDirectories(folder.resolve("new")), "fbt");
        return new BlockCommands(folder).check(exitCode, revision, "--new-only", "--against=" + old, option);
    }
}
