package org.reachline.catalog.raft;

import java.io.File;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.Position;

/** Shows Ratis a copy's latest snapshot. */
final class SnapshotStorage implements StateMachineStorage {
    private final Copy copy;
    private volatile @Nullable SingleFileSnapshotInfo latest;

    SnapshotStorage(Copy copy) {
        this.copy = copy;
    }

    void publish(Position position) {
        if (!position.equals(Position.NONE)) {
            latest = new SingleFileSnapshotInfo(
                    new FileInfo(copy.snapshots().file(position), null), RaftTypes.termIndex(position));
        }
    }

    Position position() {
        SnapshotInfo snapshot = latest;
        return snapshot == null ? Position.NONE : new Position(snapshot.getTerm(), snapshot.getIndex());
    }

    long sizeBytes() {
        SingleFileSnapshotInfo snapshot = latest;
        return snapshot == null ? 0 : snapshot.getFile().getFileSize();
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return latest;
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
