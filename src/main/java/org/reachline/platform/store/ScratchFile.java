package org.reachline.platform.store;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import org.reachline.platform.concurrent.Interruption;

/** A file that only grows, and has no name, so that nothing is left of it however the process ends. Thread-safe. */
public final class ScratchFile implements AutoCloseable {
    /** The JDK passes a heap buffer through a direct one of the same size, which each thread keeps. */
    private static final int BYTES_AT_ONCE = 1 << 18;

    private final Path folder;
    private final FileChannel channel;
    private final AtomicLong length = new AtomicLong();

    /** Takes room on a folder's disk, or on that of the temporary files if the folder cannot be written. */
    public ScratchFile(Path preferred) {
        try {
            folder = canWrite(preferred) ? preferred : Path.of(System.getProperty("java.io.tmpdir"));
            // On Unix the JDK removes the name as soon as it has opened the file.
            channel = FileChannel.open(
                    Files.createTempFile(folder, "reachline-", DurableFiles.PARTIAL_SUFFIX),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds bytes in one piece, and returns where they begin. */
    public long append(ByteBuffer bytes) {
        long start = length.getAndAdd(bytes.remaining());
        try {
            for (long at = start; bytes.hasRemaining(); ) {
                int written =
                        channel.write(bytes.slice(bytes.position(), Math.min(BYTES_AT_ONCE, bytes.remaining())), at);
                bytes.position(bytes.position() + written);
                at += written;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    new IOException("cannot write a temporary file in " + folder + ": " + e.getMessage(), e));
        }
        return start;
    }

    /** Adds words to a file that holds only words, and returns the index of the first. */
    public long append(LongArrayList words) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.multiplyExact(words.size(), Long.BYTES))
                .order(ByteOrder.nativeOrder());
        bytes.asLongBuffer().put(words.elements(), 0, words.size());
        return append(bytes) / Long.BYTES;
    }

    /** Returns a stream that adds to it. Closing that leaves the file open. */
    public OutputStream appender() {
        return new BufferedOutputStream(
                new OutputStream() {
                    @Override
                    public void write(int value) {
                        write(new byte[] {(byte) value}, 0, 1);
                    }

                    @Override
                    public void write(byte[] bytes, int from, int count) {
                        append(ByteBuffer.wrap(bytes, from, count));
                    }
                },
                BYTES_AT_ONCE);
    }

    public long length() {
        return length.get();
    }

    public byte[] read(long start, int count) {
        byte[] bytes = new byte[count];
        try {
            for (int done = 0; done < count; ) {
                int read =
                        channel.read(ByteBuffer.wrap(bytes, done, Math.min(BYTES_AT_ONCE, count - done)), start + done);
                checkState(read > 0, "the bytes have not been added");
                done += read;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    /** Maps all that has been added. That keeps its room on the disk until the arena is closed, even if this file is closed first. */
    public MemorySegment map(Arena arena) {
        try {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, length.get(), arena);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds zeros, and maps them for writing. They are really written, so that a full disk shows here and not at a later access. Nobody else may add meanwhile. */
    public MemorySegment appendZeros(long count, Arena arena) {
        long start = length();
        byte[] zeros = new byte[BYTES_AT_ONCE];
        for (long left = count; left > 0; left -= zeros.length) {
            Interruption.poll();
            append(ByteBuffer.wrap(zeros, 0, (int) Math.min(left, zeros.length)));
        }
        try {
            return channel.map(FileChannel.MapMode.READ_WRITE, start, count, arena);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean canWrite(Path folder) {
        try {
            return Files.isWritable(Folders.createPrivate(folder));
        } catch (IOException _) {
            return false;
        }
    }
}
