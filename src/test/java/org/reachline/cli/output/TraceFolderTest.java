package org.reachline.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** Separate commands share a folder in a zip archive, which is a file system without extended attributes. */
class TraceFolderTest {
    @TempDir
    Path folder;

    @Test
    void aModelOverwritesOnlyItsOwnTrace() throws IOException {
        assertThat(tracesOf("a/m.tnces", "b/m.tnces", "a/m.tnces")).hasSize(2);
    }

    @Test
    void pathsThatDifferOnlyInSignsKeepTheirTraces() throws IOException {
        assertThat(tracesOf("a-b/m.tnces", "a/b/m.tnces", "a/b/m.tnces", "a-b/m.tnces"))
                .hasSize(2);
    }

    @Test
    void namesakesOfDifferentOwnersKeepTheirTraces() throws IOException {
        Iterator<String> owners = List.of("ada", "bob", "ada").iterator();
        assertThat(tracesOf(owners::next, "main.tnces", "main.tnces", "./main.tnces"))
                .hasSize(2);
    }

    private List<String> tracesOf(String... models) throws IOException {
        return tracesOf(() -> "", models);
    }

    private List<String> tracesOf(Supplier<String> owners, String... models) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(folder.resolve("traces.zip"), Map.of("create", true));
                Spool spool = new Spool();
                LocalChecker checker = new LocalChecker(folder.resolve("data"), 1, 1 << 28)) {
            Path traces = archive.getPath("traces");
            for (String model : models) {
                new TraceFolder(traces, _ -> owners.get())
                        .write(TraceFolder.tracesOf(
                                checker.check(
                                                model,
                                                () -> ModelReader.parse(Models.sources(Models.PUSHER)),
                                                CheckOptions.DEFAULT)
                                        .result()
                                        .join(),
                                false,
                                spool));
            }
            try (Stream<Path> files = Files.list(traces)) {
                return files.map(Path::toString).toList();
            }
        }
    }
}
