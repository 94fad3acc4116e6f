package org.reachline.catalog.raft;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.DurableFiles;

/**
 * Carries entries from one log to another without a leader. A member that cannot write, or whose log ends with its own
 * removal, cannot lead. Yet the others must not elect a log that lacks its last entries, which may have been acknowledged.
 *
 * <p>A log is only ever made longer, and only by one that holds its last entry. It then is a beginning of that log, as
 * if the leader that wrote those entries had reached it.
 */
public final class LogTail {
    private LogTail() {}

    /** Returns a file of the next entries after a position, or no bytes if the log has none or is of another history. */
    public static byte[] read(StoredCopy source, Position after) throws IOException {
        Position previous = source.copy().snapshots().position();
        for (LogFiles.Kept kept :
                LogFiles.read(source.files(), previous, SegmentFile::read).kept()) {
            List<LogEntryProto> entries = kept.requireSame(kept.file().read()).entries();
            for (int i = 0; i < entries.size(); i++) {
                LogEntryProto entry = entries.get(i);
                if (previous.equals(after) && entry.getIndex() == after.index() + 1) {
                    return SegmentFile.bytesOf(entries.subList(i, entries.size()));
                }
                previous = new Position(entry.getTerm(), entry.getIndex());
            }
        }
        return new byte[0];
    }

    /** Adds such a file to a copy on which nothing runs, and tells whether its log still ended at that position. */
    public static boolean append(StoredCopy target, Position after, byte[] file) throws IOException {
        boolean fits = target.standing().last().equals(after);
        if (fits) {
            DurableFiles.write(SegmentFile.openFrom(target.files(), after.index() + 1), file);
        }
        return fits;
    }
}
