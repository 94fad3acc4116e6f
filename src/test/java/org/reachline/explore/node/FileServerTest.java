package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.platform.store.Cbor;
import org.reachline.testing.OpenPaths;

class FileServerTest {
    @TempDir
    Path folder;

    private final Queue<Runnable> stalled = new ArrayDeque<>();

    private static byte[] request(CopiedFiles.Operation operation, String name, int bytes) {
        return Cbor.write(new CopiedFiles.Request(operation, "run", name, new byte[bytes]));
    }

    @Test
    void aStalledDiskHoldsOnlySoManyCopiesAndThenRecovers() {
        FileServer server = new FileServer(new RunFolders(folder), new Departure(), Runnable::run, stalled::add);
        for (int copy = 0; copy < 100; copy++) {
            var _ = server.serve(request(CopiedFiles.Operation.KEEP, "copy" + copy, 1 << 20));
        }
        assertThat(stalled).hasSize(31);
        stalled.forEach(Runnable::run);
        assertThat(server.serve(request(CopiedFiles.Operation.READ, "copy0", 0)).join())
                .hasSize(1 << 20);
        assertThat(server.serve(request(CopiedFiles.Operation.READ, "copy99", 0))
                        .join())
                .isEmpty();
    }

    @Test
    void aNodeTellsWhichFilesOfASeriesItHolds() {
        FileServer server = new FileServer(new RunFolders(folder), new Departure(), Runnable::run, Runnable::run);
        for (String name : List.of("log-1-0", "log-1-2", "log-11-1", "other")) {
            server.serve(request(CopiedFiles.Operation.KEEP, name, 1)).join();
        }
        byte[] numbers =
                server.serve(request(CopiedFiles.Operation.LIST, "log-1-", 0)).join();
        assertThat(BitSet.valueOf(numbers).stream()).containsExactly(0, 2);
    }

    @Test
    void aFileWhoseSyncHasFailedIsWrittenAnewByTheNext() throws IOException {
        RunFolders folders = new RunFolders(folder);
        folders.write("run", "name", new byte[] {7});
        Path file = folders.folderOf("run").resolve("name");
        Path oldBlocks = Files.move(file, folder.resolve("old-blocks"));
        assertThatThrownBy(() -> folders.sync("run", "name")).isInstanceOf(UncheckedIOException.class);
        Files.createLink(file, oldBlocks);
        folders.sync("run", "name");
        Files.write(oldBlocks, new byte[9]);
        assertThat(folders.read("run", "name")).contains(new byte[] {7});
    }

    @Test
    void onlyTheirOwnerCanReadTheFilesOfARun() throws IOException {
        RunFolders folders = new RunFolders(folder.resolve("checkpoints"));
        folders.write("run", "name", new byte[1]);
        assertThat(OpenPaths.below(folder.resolve("checkpoints"))).isEmpty();
    }

    @Test
    void aDiskThatFailsIsNeitherFullNorEmpty() throws IOException {
        Path notAFolder = Files.createFile(folder.resolve("file"));
        assertThatThrownBy(() -> new RunFolders(folder).write("file", "name", new byte[1]))
                .isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(new RunFolders(notAFolder)::runs).isInstanceOf(UncheckedIOException.class);
    }
}
