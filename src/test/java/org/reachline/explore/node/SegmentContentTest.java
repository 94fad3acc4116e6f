package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.explore.Exploration;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;

class SegmentContentTest {
    private static final int COUNTERS = 6;
    private static final int SIDE = 14;

    @TempDir
    Path folder;

    private final byte[] task = Grids.grid(COUNTERS, SIDE);

    /** This is what a second worker of the same number would leave: sound files under the names of other states. */
    @Test
    void aCheckpointIsNotResumedFromSegmentsThatHoldOtherStates() throws IOException {
        RunFolders folders = new RunFolders(folder);
        stopAfterACheckpoint(folders);
        String run = Iterables.getOnlyElement(folders.runs());
        List<String> segments = MoreFiles.listFiles(folders.folderOf(run)).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.startsWith("segment-"))
                .toList();
        assertThat(segments).isNotEmpty();
        for (String name : segments) {
            try {
                byte[] content = folders.read(run, name);
                Arrays.fill(content, content.length / 2, content.length, (byte) 0);
                folders.write(run, name, content);
            } catch (UncheckedIOException _) {
                // The stop cut it short, so no checkpoint holds it.
            }
        }

        try (LocalExplorer explorer = explorer()) {
            Outcome outcome = explorer.start(task, Grids.options(0, Long.MAX_VALUE, 5_000), 2)
                    .outcome()
                    .join();
            Grids.assertExplored(outcome, COUNTERS, SIDE);
        }
    }

    private void stopAfterACheckpoint(RunFolders folders) {
        try (LocalExplorer explorer = explorer()) {
            Exploration exploration = explorer.start(task, Grids.options(0, Long.MAX_VALUE, 0), 2);
            while (!exploration.outcome().isDone()
                    && folders.runs().stream()
                            .noneMatch(run -> Files.exists(folders.folderOf(run).resolve("checkpoints")))) {
                Thread.onSpinWait();
            }
        }
    }

    private LocalExplorer explorer() {
        return new LocalExplorer(folder, new MemoryPool(1 << 28), Grids.TASKS);
    }
}
