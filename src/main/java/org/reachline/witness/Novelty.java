package org.reachline.witness;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.task.MemoryAccount;

/**
 * Says how much is new in a marking, among those at the same distance from a goal (as in Lipovetzky and Geffner's
 * best-first width search). A <i>fact</i> is that a place holds so many tokens. Facts are remembered by their hashes
 * alone, since a mistake only changes the order of a search. One thread uses it at a time.
 */
final class Novelty {
    /** The most that is new in a marking. */
    enum Rating {
        NEW_FACT,
        NEW_PAIR,
        NOTHING_NEW
    }

    /** Pairs are looked at only if at most this many facts have changed, which bounds the work for a marking. */
    private static final int MOST_PAIRED = 8;

    private static final int INDEX_BITS = 24;

    private final MarkingKeys keys;
    private final MemoryAccount memory;
    private final LongArrayList facts = new LongArrayList();
    private final LongArrayList changed = new LongArrayList();
    private long[] seen = {};

    Novelty(MarkingKeys keys, MemoryAccount memory) {
        this.keys = keys;
        this.memory = memory;
    }

    /** Starts afresh. It is called before anything is rated. */
    void forget() {
        memory.free(seen);
        seen = memory.newLongs((1 << INDEX_BITS) / Long.SIZE);
    }

    /** Rates a marking, and remembers it. Only facts that its predecessor lacks can be new, if that has a key. */
    Rating rate(IntArrayList key, IntArrayList predecessor, int distance) {
        listFacts(key, predecessor);
        long context = HashCommon.mix((long) distance << Integer.SIZE | key.getInt(0));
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

    private void listFacts(IntArrayList key, IntArrayList predecessor) {
        facts.clear();
        changed.clear();
        boolean unrelated = predecessor.isEmpty() || key.getInt(0) != predecessor.getInt(0);
        for (int word = 1; word < keys.countsStart(key.getInt(0)); word++) {
            for (int bits = key.getInt(word); bits != 0; bits &= bits - 1) {
                int position = (word - 1) * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
                int tokens = keys.tokens(key, position);
                long fact = HashCommon.murmurHash3((long) tokens << Integer.SIZE | position);
                facts.add(fact);
                if (unrelated || tokens != keys.tokens(predecessor, position)) {
                    changed.add(fact);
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
