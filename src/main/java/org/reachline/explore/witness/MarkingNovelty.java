package org.reachline.explore.witness;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/**
 * Says how much is new in a marking, among those at the same distance from a goal (as in Lipovetzky and Geffner's
 * best-first width search). A <i>fact</i> is that a field of the packed marking has some value. Facts are remembered by their hashes
 * alone, since a mistake only changes the order of a search. One thread uses it at a time.
 */
final class MarkingNovelty {
    /** The most that is new in a marking. */
    enum Rating {
        NEW_FACT,
        NEW_PAIR,
        NOTHING_NEW
    }

    /** Pairs are looked at only if at most this many facts have changed, which bounds the work for a marking. */
    private static final int MOST_PAIRED = 8;

    private static final int INDEX_BITS = 24;

    private final MarkingCodec codec;
    private final MemoryAccount memory;
    private final LongArrayList facts = new LongArrayList();
    private final LongArrayList changed = new LongArrayList();
    private long[] seen = {};

    MarkingNovelty(MarkingCodec codec, MemoryAccount memory) {
        this.codec = codec;
        this.memory = memory;
    }

    /** Starts afresh. It is called before anything is rated. */
    void forget() {
        memory.free(seen);
        seen = memory.newLongs((1 << INDEX_BITS) / Long.SIZE);
    }

    /** Rates a marking, and remembers it. Only facts that its predecessor lacks can be new, if that is known. */
    Rating rate(int[] key, int @Nullable [] predecessor, int distance) {
        listFacts(key, predecessor);
        long context = HashCommon.mix((long) distance << Integer.SIZE | codec.configurationOf(key, 0));
        boolean newFact = false;
        boolean newPair = false;
        for (int index = 0; index < changed.size(); index++) {
            long one = context + changed.getLong(index);
            newFact |= add(one);
            for (int other = 0; other < facts.size() && changed.size() <= MOST_PAIRED; other++) {
                newPair |= add(one + facts.getLong(other));
            }
        }
        return newFact ? Rating.NEW_FACT : newPair ? Rating.NEW_PAIR : Rating.NOTHING_NEW;
    }

    private void listFacts(int[] key, int @Nullable [] predecessor) {
        facts.clear();
        changed.clear();
        int configuration = codec.configurationOf(key, 0);
        for (MarkingField field : codec.fields(configuration).all()) {
            int value = field.valueIn(key, 0);
            if (value != 0 || !field.isCounter()) {
                facts.add(field.hashOf(value));
                if (predecessor == null
                        || codec.configurationOf(predecessor, 0) != configuration
                        || field.valueIn(predecessor, 0) != value) {
                    changed.add(field.hashOf(value));
                }
            }
        }
    }

    private boolean add(long hash) {
        int bit = (int) (hash >>> (Long.SIZE - INDEX_BITS));
        long before = seen[bit / Long.SIZE];
        seen[bit / Long.SIZE] = before | 1L << bit;
        return (before >>> bit & 1) == 0;
    }
}
