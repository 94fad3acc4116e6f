package org.reachline.explore.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.reachline.explore.CheckpointLog;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;

/** The checkpoint log of a local check: one file, which also holds the task so that no other can resume from it. */
final class FileCheckpointLog implements CheckpointLog {
    private static final int VERSION = 1;

    private final Path file;
    private final byte[] task;
    private final Consumer<byte[]> saved;
    private final List<byte[]> earlier;
    private List<byte[]> entries;

    FileCheckpointLog(Path runFolder, byte[] task, Consumer<byte[]> saved) {
        this.task = task;
        this.saved = saved;
        file = runFolder.resolve("checkpoints");
        earlier = Files.exists(file) ? read() : List.of();
        entries = earlier;
    }

    private List<byte[]> read() {
        try {
            Stored stored = Cbor.read(Files.readAllBytes(file), Stored.class);
            return stored.version() == VERSION && Arrays.equals(stored.task(), task) ? stored.entries() : List.of();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }

    @Override
    public List<byte[]> entries() {
        return earlier;
    }

    @Override
    public synchronized CompletableFuture<Void> commit(byte[] entry) {
        entries = Stream.concat(Stream.of(entry), entries.stream()).limit(KEPT).toList();
        try {
            DurableFiles.write(file, Cbor.write(new Stored(VERSION, task, entries)));
            saved.accept(entry);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    record Stored(int version, byte[] task, List<byte[]> entries) {}
}
