package org.reachline.states.symbolic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;

/**
 * One object for each string of ints, numbered from 1. A key is written with {@link #beginKey} and {@link #write}, and
 * then looked up. One thread uses it at a time.
 */
final class Instances<T> {
    /** About what such an object takes of the heap, with its arrays and the instructions that it alone needs. */
    static final long BYTES_EACH = 400;

    private final MemoryAccount memory;
    private final RecordTable ids;
    private final List<T> instances = new ArrayList<>();
    private int[] key = new int[64];
    private int keyLength;
    private int record;

    Instances(MemoryAccount memory) {
        this.memory = memory;
        ids = new RecordTable(1, memory);
    }

    T get(int id) {
        return instances.get(id - 1);
    }

    void beginKey() {
        keyLength = 0;
    }

    void write(int word) {
        if (keyLength == key.length) {
            key = Arrays.copyOf(key, 2 * keyLength);
        }
        key[keyLength++] = word;
    }

    int keyLength() {
        return keyLength;
    }

    int keyWord(int index) {
        return key[index];
    }

    /** Returns the object for the key. If there is none, the next call that changes anything is {@link #add}. */
    @Nullable
    T find() {
        return find(key, 0, keyLength);
    }

    /** Does the same for a key that is a part of an array. */
    @Nullable
    T find(int[] words, int from, int length) {
        record = ids.intern(words, from, length);
        int id = ids.get(record, 0);
        return id == 0 ? null : get(id);
    }

    /** Returns the number of the object that was last found or added. */
    int lastId() {
        return ids.get(record, 0);
    }

    int nextId() {
        return instances.size() + 1;
    }

    /** Adds the object for the key that was just not found. */
    T add(T instance) {
        memory.take(BYTES_EACH);
        ids.set(record, 0, nextId());
        instances.add(instance);
        return instance;
    }
}
