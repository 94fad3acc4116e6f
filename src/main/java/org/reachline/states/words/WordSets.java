package org.reachline.states.words;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.SetMembers;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SingleStates;

/** Turns words into {@link LabelledSets}. One thread uses it at a time. */
public final class WordSets {
    private final SingleStates singles;
    private final SetMembers members;
    private final MemoryAccount memory;

    /** The clocks of the first and the last state of each word. */
    private final WordList ends;

    // For each word, its bit 0 as a packed member of the set, and what each further bit adds to that.
    private long[] firsts = {};
    private long[] steps = {};

    private long[] states = {};

    public WordSets(LabelledSets sets, MemoryAccount memory) {
        this.memory = memory;
        ends = new WordList(memory);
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
        findEnds(fields, words);
        SetMembers.Table values =
                (end, clock) -> ends.keys[fields.partOf[clock]][end] >>> fields.shiftOf[clock] & fields.maskOf[clock];
        return singles.setOf(fields.stops, values, 2 * words.size, clocks -> build(fields, words, clocks));
    }

    private void findEnds(ClockFields fields, WordList words) {
        ends.makeRoom(fields.parts(), 2L * words.size);
        for (int part = 0; part < fields.parts(); part++) {
            for (int word = 0; word < words.size; word++) {
                long key = words.keys[part][word];
                long running = fields.running(part, key);
                long mask = Integer.toUnsignedLong(words.masks[word]);
                ends.keys[part][2 * word] = key + Long.numberOfTrailingZeros(mask) * running;
                ends.keys[part][2 * word + 1] = key + QuickWriter.lastBitOf(mask) * running;
            }
        }
    }

    private int build(ClockFields fields, WordList words, int[] clocks) {
        int[] shifts = new int[clocks.length];
        int bits = 0;
        for (int level = clocks.length - 1; level >= 0; level--) {
            shifts[level] = bits;
            bits += Long.bitCount(fields.maskOf[clocks[level]]);
        }
        return bits < Long.SIZE ? buildPacked(fields, words, clocks, shifts) : buildByNames(fields, words, clocks);
    }

    private int buildPacked(ClockFields fields, WordList words, int[] clocks, int[] shifts) {
        int size = words.size;
        if (firsts.length < size) {
            firsts = memory.resize(firsts, words.masks.length);
            steps = memory.resize(steps, firsts.length);
        }
        Arrays.fill(firsts, 0, size, 0);
        Arrays.fill(steps, 0, size, 0);
        for (int level = 0; level < clocks.length; level++) {
            long[] keys = words.keys[fields.partOf[clocks[level]]];
            int from = fields.shiftOf[clocks[level]];
            int to = shifts[level];
            long field = fields.maskOf[clocks[level]];
            long stop = fields.stops[clocks[level]];
            for (int word = 0; word < size; word++) {
                long value = keys[word] >>> from & field;
                firsts[word] |= value << to;
                steps[word] |= (-value & value - stop) >>> 63 << to;
            }
        }
        int count = 0;
        for (int word = 0; word < size; word++) {
            for (int mask = words.masks[word]; mask != 0; mask &= mask - 1) {
                states[count++] = firsts[word] + Integer.numberOfTrailingZeros(mask) * steps[word];
            }
        }
        return members.setOfPacked(states, count, shifts);
    }

    /** A state that does not fit into a long is named by its word and its bit. */
    private int buildByNames(ClockFields fields, WordList words, int[] clocks) {
        int count = 0;
        for (int word = 0; word < words.size; word++) {
            for (int mask = words.masks[word]; mask != 0; mask &= mask - 1) {
                states[count++] = (long) word * Integer.SIZE + Integer.numberOfTrailingZeros(mask);
            }
        }
        SetMembers.Table named = (state, level) -> fields.valueOf(
                words, (int) (states[state] / Integer.SIZE), (int) (states[state] % Integer.SIZE), clocks[level]);
        return members.setOf(named, count, clocks.length);
    }
}
