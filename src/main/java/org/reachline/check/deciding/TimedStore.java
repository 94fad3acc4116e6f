package org.reachline.check.deciding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.reachline.platform.store.Store;

/**
 * A store that keeps with each value what it has cost, and adds that up for the values that are found. The cost is the processor time of the
 * storing thread since its last look-up. Thread-safe.
 */
final class TimedStore implements Store {
    private static final byte[] KIND = "timed 2\n".getBytes(UTF_8);

    private final Store store;
    private final Supplier<byte[]> generation;
    private final ThreadLocal<Long> lookedUpNanos = ThreadLocal.withInitial(TimedStore::threadNanos);
    private final LongAdder savedNanos = new LongAdder();

    /** @param generation is a part of each key, and of one length */
    TimedStore(Store store, Supplier<byte[]> generation) {
        this.generation = generation;
        this.store = store;
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        Optional<byte[]> found = store.get(Bytes.concat(KIND, generation.get(), key));
        lookedUpNanos.set(threadNanos());
        found.ifPresent(value -> savedNanos.add(Longs.fromByteArray(value)));
        return found.map(value -> Arrays.copyOfRange(value, Long.BYTES, value.length));
    }

    @Override
    public boolean put(byte[] key, byte[] value) {
        long sinceNanos = lookedUpNanos.get();
        return store.put(
                Bytes.concat(KIND, generation.get(), key),
                Bytes.concat(Longs.toByteArray(threadNanos() - sinceNanos), value));
    }

    long savedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(savedNanos.sum());
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
