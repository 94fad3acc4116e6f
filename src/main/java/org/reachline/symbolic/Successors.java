package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Sets of states, gathered so that their markings can be looked up together. Nothing is collected while it holds any.
 * One thread uses it at a time.
 */
public final class Successors implements SetGraph.Sink {
    private static final int FIRST_CAPACITY = 64;

    private int size;
    private int[] keyWords = new int[FIRST_CAPACITY];
    private int[] keyStarts = new int[FIRST_CAPACITY + 1];
    private int[] hashes = new int[FIRST_CAPACITY];
    private int[] layouts = new int[FIRST_CAPACITY];
    private int[] sets = new int[FIRST_CAPACITY];

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    @Override
    public void accept(IntArrayList key, Layout layout, int set) {
        int start = keyStarts[size];
        if (size == hashes.length || start + key.size() > keyWords.length) {
            grow(key.size());
        }
        System.arraycopy(key.elements(), 0, keyWords, start, key.size());
        hashes[size] = RecordTable.hash(key.elements(), 0, key.size());
        layouts[size] = layout.id;
        sets[size] = set;
        keyStarts[++size] = start + key.size();
    }

    int layout(int index) {
        return layouts[index];
    }

    int set(int index) {
        return sets[index];
    }

    /** Replaces the contents of {@code ids} by the record of each key, which is added if there is none. */
    void intern(RecordTable table, IntArrayList ids) {
        table.prefetchKeys(hashes, size);
        ids.size(size);
        for (int index = 0; index < size; index++) {
            int start = keyStarts[index];
            ids.elements()[index] = table.intern(keyWords, start, keyStarts[index + 1] - start, hashes[index]);
        }
    }

    private void grow(int moreKeyWords) {
        keyWords = IntArrays.grow(keyWords, keyStarts[size] + moreKeyWords);
        hashes = IntArrays.grow(hashes, size + 1);
        layouts = IntArrays.ensureCapacity(layouts, hashes.length);
        sets = IntArrays.ensureCapacity(sets, hashes.length);
        keyStarts = IntArrays.ensureCapacity(keyStarts, hashes.length + 1);
    }
}
