package org.reachline.platform.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.reachline.platform.failure.OptionalWork;

/**
 * Passes values on to another store, and also holds them in a {@link ScratchFile} until it is closed. So what a command has computed
 * for itself is still there when it needs it, however small or full that store is. Thread-safe.
 */
public final class PinningStore implements Store, AutoCloseable {
    private final Store store;
    private final ScratchFile file;
    private final Map<ByteBuffer, Extent> extents = new ConcurrentHashMap<>();

    private record Extent(long start, int length) {}

    public PinningStore(Store store, Path scratchFolder) {
        this.store = store;
        file = new ScratchFile(scratchFolder);
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        Extent extent = extents.get(ByteBuffer.wrap(key));
        return extent == null ? store.get(key) : Optional.of(file.read(extent.start(), extent.length()));
    }

    @Override
    public boolean put(byte[] key, byte[] value) {
        boolean pinned = OptionalWork.run(
                "a value in a temporary file",
                () -> extents.put(ByteBuffer.wrap(key), new Extent(file.append(ByteBuffer.wrap(value)), value.length)));
        return store.put(key, value) || pinned;
    }

    @Override
    public void close() {
        file.close();
    }
}
