package org.reachline.states.words;

import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.SetMembers;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SingleStates;

/** Turns words into {@link LabelledSets}. One thread uses it at a time. */
public final class WordSets {
    private final SingleStates singles;
    private final SetMembers members;
    private final MemoryAccount memory;

    private long[] states = {};

    public WordSets(LabelledSets sets, MemoryAccount memory) {
        this.memory = memory;
        singles = new SingleStates(sets);
        members = sets.diagrams().members();
    }

    /** Returns the set of some words, at least one. It is not interned. */
    public int setOf(ClockFields fields, WordList words) {
        long count = words.states(0, words.size);
        if (states.length < count) {
            states = memory.resize(states, count + count / 2);
        }
        // No clock stops within a word, so clocks that go together in its first and last states do so in all.
        SetMembers.Table ends = (end, clock) -> {
            int mask = words.masks[end / 2];
            int bit = Integer.numberOfTrailingZeros(end % 2 == 0 ? mask : Integer.highestOneBit(mask));
            return fields.valueOf(words, end / 2, bit, clock);
        };
        return singles.setOf(fields.stops, ends, 2 * words.size, clocks -> build(fields, words, clocks));
    }

    private int build(ClockFields fields, WordList words, int[] clocks) {
        int[] shifts = new int[clocks.length];
        int bits = 0;
        for (int level = clocks.length - 1; level >= 0; level--) {
            shifts[level] = bits;
            bits += Long.bitCount(fields.maskOf[clocks[level]]);
        }
        boolean packed = bits < Long.SIZE;
        int count = 0;
        for (int word = 0; word < words.size; word++) {
            // A state that does not fit into a long is named by its word and its bit.
            long first = packed ? 0 : (long) word * Integer.SIZE;
            long step = packed ? 0 : 1;
            for (int level = 0; packed && level < clocks.length; level++) {
                long value = fields.valueOf(words, word, 0, clocks[level]);
                first |= value << shifts[level];
                step |= (-value & value - fields.stops[clocks[level]]) >>> 63 << shifts[level];
            }
            for (int mask = words.masks[word]; mask != 0; mask &= mask - 1) {
                states[count++] = first + Integer.numberOfTrailingZeros(mask) * step;
            }
        }
        if (packed) {
            return members.setOfPacked(states, count, shifts);
        }
        SetMembers.Table named = (state, level) -> fields.valueOf(
                words, (int) (states[state] / Integer.SIZE), (int) (states[state] % Integer.SIZE), clocks[level]);
        return members.setOf(named, count, clocks.length);
    }
}
