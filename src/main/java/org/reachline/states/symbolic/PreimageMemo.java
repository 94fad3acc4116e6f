package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;

/**
 * Remembers the answers to recent questions of four ints, the first of which is not 0. Whole questions are compared. It starts
 * small, and doubles whenever it has taken as many answers as it has rows. One thread uses it at a time.
 */
final class PreimageMemo {
    static final int UNKNOWN = -1;

    private static final int ANSWER = 4;
    private static final int ROW_INTS = 5;
    private static final int FIRST_BITS = 8;
    private static final int MOST_BITS = 21;

    private final MemoryAccount memory;
    private int[] rows;
    private int bits = FIRST_BITS;
    private int additions;

    PreimageMemo(MemoryAccount memory) {
        this.memory = memory;
        rows = memory.newInts(ROW_INTS << bits);
    }

    int get(int set, int targets, int shape, int effect) {
        int row = rowOf(set, targets, shape, effect);
        return rows[row] == set && rows[row + 1] == targets && rows[row + 2] == shape && rows[row + 3] == effect
                ? rows[row + ANSWER]
                : UNKNOWN;
    }

    void put(int set, int targets, int shape, int effect, int answer) {
        if (bits < MOST_BITS && ++additions >> bits > 0) {
            additions = 0;
            if (memory.roomBytes() > 8L * Integer.BYTES * rows.length) {
                memory.free(rows);
                rows = memory.newInts(ROW_INTS << ++bits);
            }
        }
        int row = rowOf(set, targets, shape, effect);
        rows[row] = set;
        rows[row + 1] = targets;
        rows[row + 2] = shape;
        rows[row + 3] = effect;
        rows[row + ANSWER] = answer;
    }

    void clear() {
        Arrays.fill(rows, 0);
    }

    private int rowOf(int set, int targets, int shape, int effect) {
        long hash = HashCommon.mix(ClockSets.pair(set, targets)) + ClockSets.pair(shape, effect);
        return (int) (HashCommon.mix(hash) >>> -bits) * ROW_INTS;
    }
}
