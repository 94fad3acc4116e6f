package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * The body of one log entry. A large write is cut into parts, so that heartbeats pass between them.
 *
 * @param leadTerm the term of the lead that wrote it; an entry that Ratis logged in a later term has no effect
 * @param last whether this part completes its write
 */
record LogPart(long leadTerm, long madeAtMillis, boolean last, ByteString changes) {
    static final int MAX_BYTES = 512 << 10;

    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 2 + 2 * Long.BYTES;

    /** Returns an entry's part, if it has one that takes effect. */
    static Optional<LogPart> inEffect(LogEntryProto entry) throws IOException {
        return entry.hasStateMachineLogEntry()
                ? Optional.of(decode(entry.getStateMachineLogEntry().getLogData()))
                        .filter(part -> part.leadTerm == entry.getTerm())
                : Optional.empty();
    }

    static LogPart decode(ByteString body) throws IOException {
        ByteBuffer header = body.asReadOnlyByteBuffer();
        if (header.get() != VERSION) {
            throw new IOException("the catalog's log was written by another release");
        }
        return new LogPart(header.getLong(), header.getLong(), header.get() != 0, body.substring(HEADER_BYTES));
    }

    ByteString encode() {
        ByteBuffer body = ByteBuffer.allocate(HEADER_BYTES + changes.size());
        changes.copyTo(body.put(VERSION).putLong(leadTerm).putLong(madeAtMillis).put((byte) (last ? 1 : 0)));
        return UnsafeByteOperations.unsafeWrap(body.array());
    }
}
