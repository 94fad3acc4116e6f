package org.reachline.states.clocks;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Makes one instance of each instruction, such as a {@link Projection}, and numbers it. Instructions with equal tails
 * then share cached results. Thread-safe.
 */
final class Interner {
    private final Map<Record, Object> instances = new ConcurrentHashMap<>();
    private final AtomicInteger lastId = new AtomicInteger(1);

    /** The kind of record that describes an instruction decides its type. Each instruction has two ids in a row. */
    <T> T intern(Record description, Class<T> type, IntFunction<T> make) {
        Object known = instances.get(description);
        return type.cast(
                known != null ? known : instances.computeIfAbsent(description, _ -> make.apply(lastId.addAndGet(2))));
    }

    /** Later instances get new ids, so cached results stay right. */
    void clear() {
        instances.clear();
    }
}
