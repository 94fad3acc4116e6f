package org.reachline.states.symbolic;

import java.util.Arrays;

/** A string of ints that describes one of some {@link Instances}. One thread writes it again for each look-up. */
final class InstanceKey {
    private int[] words;
    private int length;

    InstanceKey() {
        words = new int[64];
    }

    InstanceKey(int[] words, int length) {
        this.words = Arrays.copyOf(words, length);
        this.length = length;
    }

    InstanceKey copy() {
        return new InstanceKey(words, length);
    }

    void clear() {
        length = 0;
    }

    void write(int word) {
        if (length == words.length) {
            words = Arrays.copyOf(words, 2 * length + 1);
        }
        words[length++] = word;
    }

    int length() {
        return length;
    }

    int word(int index) {
        return words[index];
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof InstanceKey that && Arrays.equals(words, 0, length, that.words, 0, that.length);
    }

    @Override
    public int hashCode() {
        return RecordTable.hash(words, 0, length);
    }
}
