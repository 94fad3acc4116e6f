package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/** The steps and switches of some {@link StateSets}, by their indexes. One thread uses it at a time. */
public final class Moves {
    /** Stands for the number of a step in a switch. */
    public static final int SWITCH = 0;

    private static final int FIELDS = 6;

    public int size;

    /** The words of each target marking in turn. */
    public int[] targets = {};

    /** The index of each one's source. */
    public int[] sources = {};

    /** The number of each one's step. See {@link SetGraph#transitionsOf}. */
    public int[] steps = {};

    /** Those of the targets. See {@link org.reachline.symbolic.marking.MarkingCodec#clockHash}. */
    public int[] clockHashes = {};

    /** The sets that they lead to, once those have been found. */
    public int[] images = {};

    int[] effects = {};
    int[] memoSlots = {};
    private final int words;
    private final MemoryAccount memory;

    Moves(int words, MemoryAccount memory) {
        this.words = words;
        this.memory = memory;
    }

    /** Adds a move whose target's words are yet to be written, and returns where they begin. */
    int add(int source, int effect, int step, int clockHash) {
        if (size == sources.length) {
            grow();
        }
        sources[size] = source;
        effects[size] = effect;
        steps[size] = step;
        clockHashes[size] = clockHash;
        return size++ * words;
    }

    /**
     * Adds the step that is written at {@code at}, and returns where the next one begins. A step is its effect, its number,
     * the change of the clock hash, how many fields it changes, and for each of those its word and what is added to that.
     */
    int addStep(StateSets from, int source, int[] cells, int at) {
        int target = add(source, cells[at], cells[at + 1], from.shapes[source].clockHash + cells[at + 2]);
        for (int word = 0; word < words; word++) {
            targets[target + word] = from.markings[source * words + word];
        }
        int end = at + 4 + 2 * cells[at + 3];
        for (int change = at + 4; change < end; change += 2) {
            targets[target + cells[change]] += cells[change + 1];
        }
        return end;
    }

    /** Drops those that lead to another marking than this one. */
    public void retainTarget(int[] marking) {
        int kept = 0;
        for (int move = 0; move < size; move++) {
            if (Arrays.equals(targets, move * words, (move + 1) * words, marking, 0, words)) {
                move(move, kept++);
            }
        }
        size = kept;
    }

    /** Moves one to a lower index. */
    void move(int from, int to) {
        sources[to] = sources[from];
        effects[to] = effects[from];
        steps[to] = steps[from];
        clockHashes[to] = clockHashes[from];
        images[to] = images[from];
        for (int word = 0; word < words; word++) {
            targets[to * words + word] = targets[from * words + word];
        }
    }

    private void grow() {
        int capacity = Math.max(4, 2 * size);
        memory.take((long) (capacity - size) * FIELDS * Integer.BYTES);
        targets = memory.resize(targets, (long) capacity * words);
        sources = IntArrays.ensureCapacity(sources, capacity);
        effects = IntArrays.ensureCapacity(effects, capacity);
        steps = IntArrays.ensureCapacity(steps, capacity);
        clockHashes = IntArrays.ensureCapacity(clockHashes, capacity);
        images = IntArrays.ensureCapacity(images, capacity);
        memoSlots = IntArrays.ensureCapacity(memoSlots, capacity);
    }
}
