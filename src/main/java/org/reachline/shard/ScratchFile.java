package org.reachline.shard;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.reachline.task.NoVerdictException;

/**
 * Disk space for what one owner cannot keep in memory. The file is made when it is first needed, and has no name, so it
 * goes with its process. Nothing in it is durable. One thread uses it, and calls block.
 *
 * <p>A call throws {@link NoVerdictException} if the disk is full, or fails in any other way.
 */
public final class ScratchFile implements AutoCloseable {
    /** Each slice is checksummed while it is in the processor's cache. */
    private static final int SLICE_BYTES = 1 << 18;

    /** Lengths are rounded up to one of this many sizes in each power of two, so that free space fits later writes. */
    private static final int SIZES_PER_DOUBLING = 8;

    private final Path folder;
    private final Map<Long, LongArrayList> freeOffsetsBySize = new HashMap<>();
    private @Nullable FileChannel channel;
    private long end;

    /** Where some bytes were put. */
    public record Extent(long offset, long length, int checksum) {}

    public ScratchFile(Path folder) {
        this.folder = folder;
    }

    public Extent write(MemorySegment bytes) {
        LongArrayList free = freeOffsets(bytes.byteSize());
        long offset = free.isEmpty() ? end : free.popLong();
        end = Math.max(end, offset + sizeFor(bytes.byteSize()));
        return new Extent(offset, bytes.byteSize(), transfer(bytes, offset, FileChannel::write));
    }

    /** Fills a segment of the extent's length. */
    public void read(Extent extent, MemorySegment bytes) {
        if (transfer(bytes, extent.offset(), FileChannel::read) != extent.checksum()) {
            throw failure(new IOException("it gave back other bytes than were written"));
        }
    }

    public void free(Extent extent) {
        freeOffsets(extent.length()).add(extent.offset());
    }

    /** Reads or writes some of a buffer. */
    @FunctionalInterface
    private interface Transfer {
        int apply(FileChannel file, ByteBuffer buffer, long offset) throws IOException;
    }

    /** Returns the checksum of the bytes. */
    private int transfer(MemorySegment bytes, long offset, Transfer transfer) {
        CRC32C checksum = new CRC32C();
        try {
            for (long done = 0; done < bytes.byteSize(); done += SLICE_BYTES) {
                ByteBuffer slice = bytes.asSlice(done, Math.min(SLICE_BYTES, bytes.byteSize() - done))
                        .asByteBuffer();
                while (slice.hasRemaining()) {
                    if (transfer.apply(open(), slice, offset + done + slice.position()) < 0) {
                        throw new EOFException();
                    }
                }
                checksum.update(slice.flip());
            }
        } catch (IOException e) {
            throw failure(e);
        }
        return (int) checksum.getValue();
    }

    private FileChannel open() throws IOException {
        if (channel == null) {
            channel = FileChannel.open(
                    Files.createTempFile(Files.createDirectories(folder), "scratch-", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        return channel;
    }

    private LongArrayList freeOffsets(long length) {
        return freeOffsetsBySize.computeIfAbsent(sizeFor(length), _ -> new LongArrayList());
    }

    private static long sizeFor(long length) {
        long unit = Math.max(1, Long.highestOneBit(length) / SIZES_PER_DOUBLING);
        return Math.ceilDiv(length, unit) * unit;
    }

    private NoVerdictException failure(IOException cause) {
        return new NoVerdictException(
                NoVerdictException.Reason.DISK_FULL,
                "memory is full, and the disk of " + folder + " cannot hold the rest: " + cause.getMessage());
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
