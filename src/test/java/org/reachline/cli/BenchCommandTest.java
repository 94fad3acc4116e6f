package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandTest {
    @Test
    @Timeout(600)
    void aLeaderAnswersEveryTaskOfItsSleepingNodesOnce(@TempDir Path folder) throws Exception {
        assertThat(CommandRun.reachline(folder, "bench", "leader", "--nodes", 40, "--jobs", 10)
                        .expect(0)
                        .out())
                .containsPattern("40 nodes answered 80 tasks in .*; the scheduling thread was \\d+% busy");
    }

    @Test
    @Timeout(600)
    void aNewLeaderServesAllPastNightsAndAnotherOne(@TempDir Path folder) throws Exception {
        CommandRun.of("generate", "night", "--largest", "1e6", "--revisions", 3, "-o", folder.resolve("night"))
                .expect(0);
        assertThat(CommandRun.reachline(folder, "bench", "leader", "--nodes", 200, "--jobs", 10, "--after", "night")
                        .expect(0)
                        .out())
                .contains("The next served 300 jobs", "200 nodes answered 80 tasks");
    }
}
