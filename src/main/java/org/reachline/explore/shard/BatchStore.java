package org.reachline.explore.shard;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.Zstd;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.reachline.platform.failure.NoVerdictException;

/** One owner's batches on disk, compressed. Closing it deletes them. Thread-safe. */
public final class BatchStore implements AutoCloseable {
    /** It leaves out the entropy coding, which takes half of the time to read. */
    private static final int LEVEL = -1;

    /** A file takes at least a block. */
    private static final int LEAST_FILE_BYTES = 4096;

    private final SpillFiles files;
    private final LongConsumer requireRoom;
    private final Set<Stored> stored = new LinkedHashSet<>();
    private long usedBytes;
    private long lastNumber;

    /** A batch in a file of this size. */
    public record Stored(long number, int bytes) {}

    /** {@code requireRoom} hears how much its files are about to take, and throws if that is too much. */
    public BatchStore(SpillFiles files, LongConsumer requireRoom) {
        this.files = files;
        this.requireRoom = requireRoom;
    }

    /** Throws {@link NoVerdictException} at the limit. */
    public synchronized Stored put(byte[] batch) {
        byte[] content = Zstd.compress(batch, LEVEL);
        Stored file = new Stored(++lastNumber, Math.max(LEAST_FILE_BYTES, content.length));
        requireRoom.accept(usedBytes + file.bytes());
        stored.add(file);
        usedBytes += file.bytes();
        files.write(file.number(), content);
        return file;
    }

    public byte[] read(Stored file) {
        return Zstd.decompress(files.read(file.number()));
    }

    /** Reads a batch for the last time. */
    public byte[] take(Stored file) {
        byte[] batch = read(file);
        delete(file);
        return batch;
    }

    public synchronized void delete(Stored file) {
        checkState(stored.remove(file), "a batch was deleted twice");
        usedBytes -= file.bytes();
        files.delete(file.number());
    }

    @Override
    public synchronized void close() {
        List.copyOf(stored).forEach(this::delete);
    }
}
