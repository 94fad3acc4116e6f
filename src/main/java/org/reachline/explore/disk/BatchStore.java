package org.reachline.explore.disk;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.Zstd;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.failure.NoVerdictException;

/** One owner's batches on disk, compressed. Closing it deletes them. One thread uses it. */
final class BatchStore implements AutoCloseable {
    private static final int LEVEL = 1;

    /** A file takes at least a block. */
    private static final int LEAST_FILE_BYTES = 4096;

    private final SpillFiles files;
    private final SpillBudget budget;
    private final Set<Stored> stored = new LinkedHashSet<>();
    private long usedBytes;
    private long lastNumber;

    /** A batch in a file of this size. */
    record Stored(long number, int bytes) {}

    BatchStore(SpillFiles files, SpillBudget budget) {
        this.files = files;
        this.budget = budget;
    }

    /** Throws {@link NoVerdictException} at the limit. */
    Stored put(byte[] batch) {
        byte[] content = Zstd.compress(batch, LEVEL);
        Stored file = new Stored(++lastNumber, Math.max(LEAST_FILE_BYTES, content.length));
        budget.requireRoomFor(usedBytes + file.bytes());
        stored.add(file);
        usedBytes += file.bytes();
        files.write(file.number(), content);
        return file;
    }

    byte[] read(Stored file) {
        return Zstd.decompress(files.read(file.number()));
    }

    /** Reads a batch for the last time. */
    byte[] take(Stored file) {
        byte[] batch = read(file);
        delete(file);
        return batch;
    }

    void delete(Stored file) {
        checkState(stored.remove(file), "a batch was deleted twice");
        usedBytes -= file.bytes();
        files.delete(file.number());
    }

    @Override
    public void close() {
        List.copyOf(stored).forEach(this::delete);
    }
}
