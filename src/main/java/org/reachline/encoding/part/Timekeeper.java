package org.reachline.encoding.part;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.reachline.encoding.kernel.ChunkTable;
import org.reachline.encoding.kernel.Frame;
import org.reachline.encoding.kernel.StateBlock;

/** Lets time pass in packed states, many units at once. Immutable. */
final class Timekeeper {
    /** The quiet time of a state in which time never changes what is enabled or due. */
    static final long ENDLESS = Integer.MAX_VALUE;

    private final ChunkTable[] quietTimes;

    /** What waiting 1, 2, 4 and so on units adds to a word of a state. */
    private final ChunkTable[][] jumps;

    /** Takes, for each part, the states whose next tick changes what it enables or makes due. */
    Timekeeper(PartLayout layout, BitSet[] eventful) {
        List<ChunkTable.Term> quiet = new ArrayList<>();
        char[][] later = new char[eventful.length][];
        long longest = 1;
        for (int part = 0; part < eventful.length; part++) {
            later[part] = layout.parts().get(part).ticks();
            long[] times = quietTimes(later[part], eventful[part]);
            quiet.add(layout.term(part, ENDLESS, state -> times[state]));
            for (long time : times) {
                longest = time == ENDLESS ? longest : Math.max(longest, time);
            }
        }
        quietTimes = ChunkTable.join(quiet, ENDLESS, Math::min);
        jumps = new ChunkTable[Frame.bitsFor(longest)][];
        for (int level = 0; level < jumps.length; level++) {
            List<ChunkTable.Term> terms = new ArrayList<>();
            for (int part = 0; part < later.length; part++) {
                char[] table = later[part];
                int shift = layout.slot(part).shift();
                terms.add(layout.term(part, 0, state -> (long) (table[state] - state) << shift));
                later[part] = twice(table);
            }
            jumps[level] = ChunkTable.ofSummands(terms);
        }
    }

    /** Sets, for each state, the least wait that changes what some part enables or makes due. */
    void findQuietTimes(StateBlock block, long[] times) {
        Arrays.fill(times, 0, block.size(), ENDLESS);
        for (ChunkTable table : quietTimes) {
            long[] column = block.column(table.slot().word());
            for (int index = 0, size = block.size(); index < size; index++) {
                long excess = times[index] - table.lookUp(column[index]);
                times[index] -= excess & ~(excess >> (Long.SIZE - 1));
            }
        }
    }

    /** Advances each state by its wait, which is at most its quiet time and not endless. */
    void advance(StateBlock block, long[] waits) {
        int size = block.size();
        long levels = 0;
        for (int index = 0; index < size; index++) {
            levels |= waits[index];
        }
        for (; levels != 0; levels &= levels - 1) {
            int level = Long.numberOfTrailingZeros(levels);
            for (ChunkTable table : jumps[level]) {
                long[] column = block.column(table.slot().word());
                for (int index = 0; index < size; index++) {
                    column[index] += table.lookUp(column[index]) & -(waits[index] >>> level & 1);
                }
            }
        }
    }

    /** Clocks only rise, so every chain of ticks ends in a state that ticks to itself. */
    private static long[] quietTimes(char[] ticks, BitSet eventful) {
        long[] times = new long[ticks.length];
        int[] chain = new int[ticks.length];
        for (int first = 0; first < ticks.length; first++) {
            int length = 0;
            int state = first;
            while (times[state] == 0 && !eventful.get(state) && ticks[state] != state) {
                chain[length++] = state;
                state = ticks[state];
            }
            if (times[state] == 0) {
                times[state] = eventful.get(state) ? 1 : ENDLESS;
            }
            for (long time = times[state]; length > 0; ) {
                time = Math.min(time + 1, ENDLESS);
                times[chain[--length]] = time;
            }
        }
        return times;
    }

    private static char[] twice(char[] table) {
        char[] doubled = new char[table.length];
        for (int state = 0; state < table.length; state++) {
            doubled[state] = table[table[state]];
        }
        return doubled;
    }
}
