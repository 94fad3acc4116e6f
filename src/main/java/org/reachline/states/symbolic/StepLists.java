package org.reachline.states.symbolic;

import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Linked lists of steps, each written as what it adds to the words of a packed marking. A step is named by the index of its
 * first cell. One thread uses it at a time.
 */
final class StepLists {
    /** Ends a list. */
    static final int NONE = 0;

    static final int NEXT = 0;
    static final int EFFECT = 1;

    /** See {@link Effects#numberOfStep}. */
    static final int NUMBER = 2;

    static final int CLOCK_HASH_CHANGE = 3;

    /** What it adds to the first two words. */
    static final int FIRST_CHANGES = 4;

    /** Where it ends. Until there, pairs follow of a further word and what it adds to that. */
    static final int END = FIRST_CHANGES + PackedWords.FEWEST;

    private static final int FIRST_CELLS = 1 << 9;

    private final MemoryAccount memory;

    /** What has been written into an array stays there, even if another takes its place. */
    int[] cells;

    private int used = 1;

    StepLists(MemoryAccount memory) {
        this.memory = memory;
        cells = memory.newInts(FIRST_CELLS);
    }

    long bytes() {
        return (long) used * Integer.BYTES;
    }

    /** Forgets all steps. */
    void clear() {
        memory.free(cells);
        cells = memory.newInts(FIRST_CELLS);
        used = 1;
    }

    /** Puts a step that changes nothing yet in front of a list, and returns it. */
    int add(int list, int effect, int number, int clockHashChange) {
        int step = allocate(END + 1);
        cells[step + NEXT] = list;
        cells[step + EFFECT] = effect;
        cells[step + NUMBER] = number;
        cells[step + CLOCK_HASH_CHANGE] = clockHashChange;
        cells[step + END] = used;
        return step;
    }

    /** Lets the step that was added last add to a word. */
    void addChange(int step, int word, int increment) {
        if (word < PackedWords.FEWEST) {
            cells[step + FIRST_CHANGES + word] += increment;
            return;
        }
        int change = step + END + 1;
        while (change < used && cells[change] != word) {
            change += 2;
        }
        if (change == used) {
            allocate(2);
            cells[step + END] = used;
        }
        cells[change] = word;
        cells[change + 1] += increment;
    }

    private int allocate(int length) {
        if (length > cells.length - used) {
            cells = memory.resize(cells, 2L * used + length);
        }
        used += length;
        return used - length;
    }
}
