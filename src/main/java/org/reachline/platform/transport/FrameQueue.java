package org.reachline.platform.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A link's unsent frames, in order and bounded. They go out in small chunks as the socket takes them, so small frames
 * share a write and a large one needs no large buffer. Runs on the I/O thread.
 */
final class FrameQueue {
    private static final int CHUNK_BYTES = 64 << 10;

    /** A frame is taken while the queue holds less, so the largest payload fits. */
    private static final long LIMIT_BYTES = 64 << 20;

    private record Entry(LinkFrame frame, CompletableFuture<Void> sent) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private long weight;
    private boolean headerWritten;
    private int payloadBytesWritten;

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns false if the queue is full. */
    boolean offer(LinkFrame frame, CompletableFuture<Void> sent) {
        if (weight >= LIMIT_BYTES) {
            return false;
        }
        weight += LinkFrame.weight(frame.payload());
        return entries.add(new Entry(frame, sent));
    }

    /** Writes one chunk, and completes the frames that end in it once the socket has it. */
    void writeChunk(Channel channel) {
        ByteBuf chunk = channel.alloc().ioBuffer((int) Math.min(CHUNK_BYTES, weight));
        List<Entry> finished = new ArrayList<>();
        while (!entries.isEmpty()
                && chunk.isWritable(LinkFrame.HEADER_BYTES)
                && copy(entries.getFirst().frame(), chunk)) {
            finished.add(entries.removeFirst());
        }
        var _ = channel.writeAndFlush(chunk).addListener(write -> {
            for (Entry entry : finished) {
                if (write.isSuccess()) {
                    entry.sent().complete(null);
                } else {
                    entry.sent().completeExceptionally(write.cause());
                }
            }
        });
    }

    void failAll(IOException cause) {
        while (!entries.isEmpty()) {
            entries.removeFirst().sent().completeExceptionally(cause);
        }
    }

    /** Copies as much as fits, and tells whether that was the rest of the frame. */
    private boolean copy(LinkFrame frame, ByteBuf chunk) {
        if (!headerWritten) {
            frame.writeHeader(chunk);
            headerWritten = true;
        }
        int length = Math.min(frame.payload().length - payloadBytesWritten, chunk.writableBytes());
        chunk.writeBytes(frame.payload(), payloadBytesWritten, length);
        payloadBytesWritten += length;
        if (payloadBytesWritten < frame.payload().length) {
            return false;
        }
        headerWritten = false;
        payloadBytesWritten = 0;
        weight -= LinkFrame.weight(frame.payload());
        return true;
    }
}
