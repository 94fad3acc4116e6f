package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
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

        /** Adds the changes of a period that has at most as many bits. Both numbers are powers of two. */
        void include(Period other) {
            for (int word = 0; word < markings.length; word++) {
                markings[word] |= other.markings[word % other.markings.length];
            }
            groups.or(other.groups);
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

    /** Makes a checkpoint the last that was noted, and forgets all others. If it knows nothing of that one, any marking may have changed. */
    public void returnTo(int checkpointsBack) {
        int kept = checkpointsBack > periods.size() ? 0 : checkpointsBack;
        while (periods.size() > kept) {
            memory.free(periods.removeLast().markings());
        }
        periods.sort(Comparator.comparingInt(period -> -period.markings().length));
        while (periods.size() > 1) {
            periods.getFirst().include(periods.getLast());
            memory.free(periods.removeLast().markings());
        }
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
            for (int index = 0; index < changed.size; index++) {
                noteMarking(codec.hash(changed.markings, index * changed.words));
            }
        }
    }

    /** A checkpoint has been noted. */
    void noteMarking(long hash) {
        Period present = periods.getFirst();
        int bit = present.bitOf(hash);
        present.markings()[bit / Long.SIZE] |= 1L << bit;
    }

    /** Whether a marking may have changed since the last checkpoint that was noted. */
    boolean mayHaveChanged(int group, long hash) {
        if (periods.isEmpty()) {
            return true;
        }
        Period period = periods.getFirst();
        int bit = period.bitOf(hash);
        return period.groups().get(group) || (period.markings()[bit / Long.SIZE] & 1L << bit) != 0;
    }
}
