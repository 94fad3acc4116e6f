package org.reachline.catalog.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Position;

/** Applies log entries to a table, whose position never lies inside a write. Not thread-safe. */
final class LogReplay {
    private final Table table;
    private ByteString unfinished = ByteString.EMPTY;
    private long term;

    LogReplay(Table table) {
        this.table = table;
    }

    Table table() {
        return table;
    }

    /** Applies the next entry, and tells whether it was a part that took effect. */
    boolean apply(LogEntryProto entry) throws IOException {
        Position position = new Position(entry.getTerm(), entry.getIndex());
        LogPart part = LogPart.inEffect(entry).orElse(null);
        if (part == null) {
            skip(position);
            return false;
        }
        enter(position.term());
        unfinished = unfinished.concat(part.changes());
        if (part.last()) {
            table.apply(unfinished.toByteArray(), part.madeAtMillis());
            table.moveTo(position);
            unfinished = ByteString.EMPTY;
        }
        return true;
    }

    /** Passes an entry that changes nothing. */
    void skip(Position position) {
        enter(position.term());
        if (unfinished.isEmpty()) {
            table.moveTo(position);
        }
    }

    /** Drops what an earlier lead left unfinished. */
    private void enter(long entryTerm) {
        if (entryTerm != term) {
            term = entryTerm;
            unfinished = ByteString.EMPTY;
        }
    }
}
