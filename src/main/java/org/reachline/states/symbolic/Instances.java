package org.reachline.states.symbolic;

import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.reachline.platform.memory.MemoryAccount;

/** One object for each {@link InstanceKey}, numbered from 1. Thread-safe. */
final class Instances<T> {
    /** About what such an object takes of the heap, with its entry, its arrays and the instructions that it alone needs. */
    static final long BYTES_EACH = 480;

    /** {@link #BYTES_EACH} has room for the arrays of so many clocks. */
    private static final int USUAL_CLOCKS = 8;

    private final MemoryAccount memory;
    private final ConcurrentHashMap<InstanceKey, Integer> ids = new ConcurrentHashMap<>();
    private final AtomicInteger lastId = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile Object[] byId = new Object[16];

    Instances(MemoryAccount memory) {
        this.memory = memory;
    }

    @SuppressWarnings("unchecked") // Nothing else is put there.
    T get(int id) {
        return (T) byId[id];
    }

    /** Returns the number of a key's object. If there is none, it is made from its number, without the use of these instances. */
    int intern(InstanceKey key, IntFunction<T> make) {
        return intern(key, 0, 0, make);
    }

    /** Does the same for an object whose arrays grow with the clocks of a marking. */
    int intern(InstanceKey key, int clocks, int bytesPerClock, IntFunction<T> make) {
        Integer known = ids.get(key);
        return known != null
                ? known
                : ids.computeIfAbsent(key.copy(), _ -> {
                    long bytes = BYTES_EACH
                            + (long) Integer.BYTES * key.length()
                            + (long) bytesPerClock * Math.max(0, clocks - USUAL_CLOCKS);
                    memory.take(bytes);
                    heldBytes.addAndGet(bytes);
                    int id = lastId.incrementAndGet();
                    put(id, make.apply(id));
                    return id;
                });
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** Forgets all, and gives their numbers to others. No other thread uses it meanwhile. */
    void clear() {
        ids.clear();
        lastId.set(0);
        Arrays.fill(byId, null);
        memory.giveBack(heldBytes.getAndSet(0));
    }

    private synchronized void put(int id, T instance) {
        Object[] all = id < byId.length ? byId : Arrays.copyOf(byId, 2 * id);
        all[id] = instance;
        byId = all;
    }
}
