package org.reachline.proof;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.ExecutionError;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;

/**
 * What the proofs of one model have worked out, and could work out again. It pays for all that it keeps. Beyond its share of the memory it
 * forgets what was asked for least recently, and it does not keep what the memory has no room for. Thread-safe.
 */
final class KeptWork {
    /** It leaves the rest to the searches. */
    private static final int FRACTION_OF_MEMORY = 8;

    private static final int BYTES_PER_ENTRY = 256;

    /** Weights are in this unit, so that each fits an int. */
    private static final int BYTES_PER_WEIGHT = 256;

    private final MemoryAccount memory;
    private final Cache<Object, Entry> entries;

    /** @param paidBytes is 0 if the memory was refused */
    private record Entry(Object value, long paidBytes) {
        int weight() {
            return paidBytes == 0 ? Integer.MAX_VALUE : Ints.saturatedCast(Math.ceilDiv(paidBytes, BYTES_PER_WEIGHT));
        }
    }

    KeptWork(MemoryAccount memory) {
        this.memory = memory;
        entries = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(
                        Math.min(memory.limitBytes() / FRACTION_OF_MEMORY / BYTES_PER_WEIGHT, Integer.MAX_VALUE - 1))
                .weigher((Object _, Entry entry) -> entry.weight())
                .removalListener(this::giveBack)
                .build();
    }

    /**
     * Returns what some work gives. Other threads that ask for the same key meanwhile wait for it.
     *
     * @param key tells the kind of the work, and all that it rests on
     * @param contents gives the {@link CoverKeys#heapBytesOf data} that nothing but the value and its key holds
     */
    @SuppressWarnings("unchecked") // Equal keys stand for the same work.
    <V> V get(Object key, Supplier<V> work, Function<V, Object> contents) {
        try {
            return (V) entries.get(key, () -> {
                        V value = work.get();
                        return pay(value, contents.apply(value));
                    })
                    .value();
        } catch (ExecutionException | UncheckedExecutionException | ExecutionError wrapped) {
            Throwables.throwIfUnchecked(requireNonNull(wrapped.getCause()));
            throw new IllegalStateException(wrapped);
        }
    }

    /** Keeps a value whose contents have changed. */
    void put(Object key, Object value, Object contents) {
        entries.put(key, pay(value, contents));
    }

    private Entry pay(Object value, Object contents) {
        long bytes = BYTES_PER_ENTRY + CoverKeys.heapBytesOf(contents);
        try {
            memory.take(bytes);
            return new Entry(value, bytes);
        } catch (NoVerdictException refused) {
            return new Entry(value, 0);
        }
    }

    private void giveBack(RemovalNotification<Object, Entry> removed) {
        memory.giveBack(requireNonNull(removed.getValue()).paidBytes());
    }
}
