package org.reachline.testing;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.reachline.platform.store.Store;

/** A store on the heap that counts its reads. */
public final class MemoryStore implements Store {
    public final AtomicInteger reads = new AtomicInteger();
    private final Map<ByteBuffer, byte[]> values = new ConcurrentHashMap<>();

    @Override
    public Optional<byte[]> get(byte[] key) {
        reads.incrementAndGet();
        return Optional.ofNullable(values.get(ByteBuffer.wrap(key)));
    }

    @Override
    public boolean put(byte[] key, byte[] value) {
        values.put(ByteBuffer.wrap(key), value);
        return true;
    }
}
