package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/**
 * Knows the largest value on each upper level of a few recent sets. Most guards that a set's moments do not meet lie above
 * those, and one pass over the set then stands for all of them. One thread uses it at a time.
 */
final class Ceilings {
    private static final int SET_BITS = 6;
    private static final int LEVELS = 16;

    private final NodeStore store;
    private final OperationCache seen;
    private final int[] sets = new int[1 << SET_BITS];
    private final long[] ceilings = new long[LEVELS << SET_BITS];
    private long passes;

    Ceilings(NodeStore store, MemoryAccount memory) {
        this.store = store;
        seen = new OperationCache(memory);
    }

    void forget(int cacheBits) {
        seen.clear(cacheBits);
        Arrays.fill(sets, EMPTY);
    }

    /** Whether a set that is not empty is known to lie below some guard of a projection. */
    boolean exclude(int set, Projection projection) {
        int slot = slotOf(set);
        if (sets[slot] != set) {
            return false;
        }
        int level = 0;
        for (Projection step = projection; step != Projection.IDENTITY && level < LEVELS; step = step.next) {
            if (step.kind != Projection.Kind.PASTE && step.low > ceilings[slot * LEVELS + level++]) {
                return true;
            }
        }
        return false;
    }

    /** The set is not empty. */
    void measure(int set) {
        int slot = slotOf(set);
        if (sets[slot] != set) {
            sets[slot] = set;
            passes++;
            Arrays.fill(ceilings, slot * LEVELS, (slot + 1) * LEVELS, 0);
            raise(set, slot * LEVELS, (slot + 1) * LEVELS);
        }
    }

    private void raise(int set, int at, int atLimit) {
        if (set >= LEAF) {
            ceilings[at] = Math.max(ceilings[at], Sets.high(set));
        } else if (set > UNIT) {
            raiseByNode(set, at, atLimit);
        }
    }

    private void raiseByNode(int address, int at, int atLimit) {
        long key = passes << 30 | address;
        int slot = seen.slot(key);
        if (!seen.holds(slot, key)) {
            seen.put(slot, key, 0);
            long[] words = store.page(address);
            int limit = limit(words, address);
            ceilings[at] = Math.max(ceilings[at], end(words[limit - 1]) - 1);
            for (int index = first(address); index < limit && at + 1 < atLimit; index++) {
                raise(child(words[index]), at + 1, atLimit);
            }
        }
    }

    private static int slotOf(int set) {
        return set * 0x9E3779B9 >>> -SET_BITS;
    }
}
