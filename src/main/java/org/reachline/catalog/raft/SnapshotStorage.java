package org.reachline.catalog.raft;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.TableSnapshot;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/** Shows Ratis a copy's latest snapshot, and looks after those that are sent or arrive. Thread-safe. */
final class SnapshotStorage implements StateMachineStorage {
    /** A longer gap between two chunks means that the sending has ended. */
    private static final Duration SENDING_GAP = Duration.ofSeconds(5);

    private record Published(TableSnapshot snapshot, SnapshotInfo info) {}

    private final Copy copy;
    private volatile Optional<Published> latest = Optional.empty();
    private volatile long sendingUntilNanos = System.nanoTime();

    SnapshotStorage(Copy copy) {
        this.copy = copy;
    }

    void publish(TableSnapshot snapshot) {
        List<FileInfo> files =
                snapshot.files().stream().map(file -> new FileInfo(file, null)).toList();
        Position position = snapshot.position();
        latest = Optional.of(
                new Published(snapshot, new FileListSnapshotInfo(files, position.term(), position.index())));
    }

    Position position() {
        return latest.map(published -> published.snapshot().position()).orElse(Position.NONE);
    }

    /** Lists the index first. */
    List<Path> files() {
        return latest.map(published -> published.snapshot().files()).orElse(List.of());
    }

    long indexBytes() {
        return latest.map(published -> published.info().getFiles().getFirst().getFileSize())
                .orElse(0L);
    }

    void noteSending() {
        sendingUntilNanos = System.nanoTime() + SENDING_GAP.toNanos();
    }

    boolean isSending() {
        return System.nanoTime() - sendingUntilNanos < 0;
    }

    /** Returns the files whose last bytes are in a chunk, as they are named in this copy's snapshot. */
    List<Path> filesEndingIn(SnapshotChunkProto chunk) {
        return chunk.getFileChunksList().stream()
                .filter(FileChunkProto::getDone)
                .map(part -> copy.snapshots()
                        .folder()
                        .resolve(Path.of(part.getFilename()).getFileName()))
                .toList();
    }

    void clearArrivals() throws IOException {
        copy.clearArrivals();
    }

    /** Makes each file durable once it has arrived, and then the snapshot's name, which Ratis does not. */
    void syncArrival(SnapshotChunkProto chunk) throws IOException {
        if (chunk.getDone()) {
            DurableFiles.sync(copy.folder());
            return;
        }
        for (Path file : filesEndingIn(chunk)) {
            DurableFiles.sync(
                    copy.arriving().resolve("snapshot-" + chunk.getRequestId()).resolve(file.getFileName()));
        }
    }

    /** Makes a snapshot that has arrived whole durable, before it replaces the old one. */
    void syncBeforeReplacing() throws IOException {
        for (Path folder : Folders.list(copy.arriving())) {
            for (Path file : Folders.list(folder)) {
                // Ratis adds a file with a digest to each, which nothing reads.
                if (!file.toString().endsWith(".md5")) {
                    Folders.makePrivate(file);
                    DurableFiles.sync(file);
                }
            }
            DurableFiles.sync(folder);
        }
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latest.map(Published::info).orElse(null);
    }

    @Override
    public File getSnapshotDir() {
        return copy.snapshots().folder().toFile();
    }

    @Override
    public File getTmpDir() {
        return copy.arriving().toFile();
    }

    @Override
    public void init(RaftStorage storage) {}

    @Override
    public void format() {}

    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
