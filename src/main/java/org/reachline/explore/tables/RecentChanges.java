package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Tells which markings of a store may have gained visited states since each of its last two checkpoints. It errs only towards yes. It costs
 * nothing until the first checkpoint is noted, and then half a byte for each marking. One thread changes it at a time.
 */
public final class RecentChanges {
    /** The last checkpoint may not be committed yet. */
    private static final int PERIODS = 2;

    private static final int MARKINGS_PER_WORD = 32;
    private static final int FEWEST_WORDS = 64;

    private final MemoryAccount memory;

    /** The latest comes first. */
    private final List<Period> periods = new ArrayList<>();

    /** The time from one checkpoint to the next. It has a bit for the hash of each changed marking, and one for each group that counts as changed. */
    private record Period(long[] markings, BitSet groups) {
        int bitOf(long hash) {
            return (int) (HashCommon.mix(hash) >>> Integer.SIZE) & (markings.length * Long.SIZE - 1);
        }
    }

    RecentChanges(MemoryAccount memory) {
        this.memory = memory;
    }

    /** A store with so many markings is being saved. */
    public void noteCheckpoint(long markings) {
        if (periods.size() == PERIODS) {
            memory.free(periods.removeLast().markings());
        }
        int words = Integer.highestOneBit(
                Math.clamp(2 * markings / MARKINGS_PER_WORD, FEWEST_WORDS, Integer.MAX_VALUE / Long.SIZE));
        periods.addFirst(new Period(memory.newLongs(words), new BitSet()));
    }

    /** Any marking of a group may have changed, here or with another owner. */
    public void noteGroup(int group) {
        if (!periods.isEmpty()) {
            periods.getFirst().groups().set(group);
        }
    }

    /** Some markings have just gained states. */
    void note(StateSets changed, MarkingCodec codec) {
        if (!periods.isEmpty()) {
            Period present = periods.getFirst();
            for (int index = 0; index < changed.size; index++) {
                int bit = present.bitOf(codec.hash(changed.markings, index * changed.words));
                present.markings()[bit / Long.SIZE] |= 1L << bit;
            }
        }
    }

    /** Whether a marking may have changed since a checkpoint, where 1 is the last that was noted. */
    boolean mayHaveChanged(int checkpointsBack, int group, long hash) {
        if (checkpointsBack > periods.size()) {
            return true;
        }
        for (int index = 0; index < checkpointsBack; index++) {
            Period period = periods.get(index);
            int bit = period.bitOf(hash);
            if (period.groups().get(group) || (period.markings()[bit / Long.SIZE] & 1L << bit) != 0) {
                return true;
            }
        }
        return false;
    }
}
