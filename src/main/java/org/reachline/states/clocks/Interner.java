package org.reachline.states.clocks;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Makes one instance of each instruction, such as a {@link Projection}, and numbers it. Instructions with equal tails
 * then share cached results. One thread uses it at a time.
 */
final class Interner {
    private final Map<Record, Object> instances = new HashMap<>();
    private int nextId = 1;

    /** The kind of record that describes an instruction decides its type. Each instruction has two ids in a row. */
    <T> T intern(Record description, Class<T> type, IntFunction<T> make) {
        Object known = instances.get(description);
        if (known == null) {
            nextId += 2;
            known = make.apply(nextId);
            instances.put(description, known);
        }
        return type.cast(known);
    }
}
