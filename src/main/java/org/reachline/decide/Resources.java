package org.reachline.decide;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.reachline.platform.concurrent.CpuMeter;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;

/**
 * What a decider may use. Thread-safe.
 *
 * @param cores tells how many threads it may keep busy now, at least 1. The number changes as other work comes and goes.
 * @param memory pays for large tables. It is closed for the decider when that returns.
 * @param store is {@link Store#NONE} with {@code --no-reuse}. A key starts with the kind of its value and that kind's version, and holds
 *     all that the value rests on. Only whole work is stored. Calls may wait for the network.
 * @param meter is charged with the work of {@link #map}
 */
public record Resources(IntSupplier cores, MemoryAccount memory, Store store, CpuMeter meter) {
    public Resources(IntSupplier cores, MemoryAccount memory, Store store) {
        this(cores, memory, store, new CpuMeter());
    }

    /** Returns some threads and memory, without a store. */
    public static Resources of(int threads, long memoryBytes) {
        return new Resources(() -> threads, new MemoryAccount(new MemoryPool(memoryBytes)), Store.NONE);
    }

    /** Does some work for each item on the cores at hand, as {@link Parallel#map} does. Further items begin as cores come, and wait as they go. The work does not call this again. */
    public <T, R> List<R> map(List<T> items, Function<T, R> work) {
        CoreTurns turns = new CoreTurns(cores);
        int threads = Math.max(cores.getAsInt(), Runtime.getRuntime().availableProcessors());
        return Parallel.map(items, threads, item -> turns.take(() -> meter.call(() -> work.apply(item))));
    }
}
