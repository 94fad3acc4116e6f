package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Standing;
import org.reachline.transport.Peer;

/** Reads a copy without Ratis. */
public record StoredCopy(Peer self, Copy copy, Group group) {
    /** Returns what a run that started from this copy would answer before it is admitted. Writes nothing. */
    public Standing standing() throws IOException {
        return standingAt(LogFiles.read(files(), copy.snapshots().position(), SegmentFile::read)
                .end());
    }

    /** Returns how far {@link #salvage} would get. Throws unless the snapshot is whole. */
    public Standing salvageable() throws IOException {
        Position snapshot = copy.snapshots().open().table().position();
        return standingAt(LogFiles.read(files(), snapshot, SegmentFile::salvage).end());
    }

    /** Returns the table after all entries that lie before the first that is damaged or cannot be read. */
    public Table salvage() throws IOException {
        Replay replay = new Replay(copy.snapshots().open().table());
        Position snapshot = replay.table().position();
        for (LogFiles.Kept kept :
                LogFiles.read(files(), snapshot, SegmentFile::salvage).kept()) {
            for (LogEntryProto entry : kept.requireSame(kept.file().salvage()).entries()) {
                if (entry.getIndex() > snapshot.index()) {
                    replay.apply(entry);
                }
            }
        }
        return replay.table();
    }

    private Standing standingAt(Position end) throws IOException {
        long term = Math.max(end.term(), MetaFiles.term(files()));
        return new Standing(self, group, null, term, end, copy.readWatermark().position(), false, false);
    }

    private Path files() {
        return RaftServers.files(copy, group);
    }
}
