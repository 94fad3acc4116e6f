package org.reachline.platform.transport;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;

/** One message on a link. Its header is the kind (1 byte), the topic (1), the call (4) and the payload's length (4). */
record LinkFrame(Kind kind, Topic topic, int call, byte[] payload) {
    static final int HEADER_BYTES = 10;

    /** Roughly what a queued frame takes beside its payload, so that empty frames fill a queue too. */
    private static final int OVERHEAD_BYTES = 256;

    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final List<Topic> TOPICS = List.of(Topic.values());

    enum Kind {
        MESSAGE,
        REQUEST,
        REPLY,
        FAILURE,
        /** The acceptor's sign that it still reads, or still works on a request. */
        ALIVE
    }

    static LinkFrame message(Topic topic, byte[] payload) {
        return new LinkFrame(Kind.MESSAGE, topic, 0, payload);
    }

    /** Reads a header, and returns its frame with the payload yet to be filled. */
    static LinkFrame readHeader(ByteBuf header) throws IOException {
        int kind = header.readUnsignedByte();
        int topic = header.readUnsignedByte();
        int call = header.readInt();
        int length = header.readInt();
        if (kind >= KINDS.size() || topic >= TOPICS.size() || length < 0 || length > Transport.MAX_PAYLOAD_BYTES) {
            throw new IOException("malformed frame: kind %d, topic %d, %d bytes".formatted(kind, topic, length));
        }
        return new LinkFrame(KINDS.get(kind), TOPICS.get(topic), call, new byte[length]);
    }

    static long weight(byte[] payload) {
        return OVERHEAD_BYTES + (long) payload.length;
    }

    @SuppressWarnings("EnumOrdinal") // The handshake names the version of these numbers.
    void writeHeader(ByteBuf output) {
        output.writeByte(kind.ordinal())
                .writeByte(topic.ordinal())
                .writeInt(call)
                .writeInt(payload.length);
    }
}
