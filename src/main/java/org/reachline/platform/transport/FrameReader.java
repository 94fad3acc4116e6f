package org.reachline.platform.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Copies arriving bytes straight into their frame's payload, so that no buffer grows with a frame. Not thread-safe. */
final class FrameReader {
    private final ByteBuf header =
            Unpooled.wrappedBuffer(new byte[LinkFrame.HEADER_BYTES]).clear();
    private @Nullable LinkFrame partial;
    private int filledBytes;

    /** Returns the next whole frame, or null once the input is used up. */
    @Nullable
    LinkFrame next(ByteBuf input) throws IOException {
        LinkFrame frame = partial;
        if (frame == null) {
            header.writeBytes(input, Math.min(header.writableBytes(), input.readableBytes()));
            if (header.isWritable()) {
                return null;
            }
            frame = LinkFrame.readHeader(header);
            header.clear();
            filledBytes = 0;
        }
        int length = Math.min(frame.payload().length - filledBytes, input.readableBytes());
        input.readBytes(frame.payload(), filledBytes, length);
        filledBytes += length;
        boolean whole = filledBytes == frame.payload().length;
        partial = whole ? null : frame;
        return whole ? frame : null;
    }
}
