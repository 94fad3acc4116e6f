package org.reachline.shard.packed;

import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.shard.packed.table.Shape;

/** States of one kind that wait to leave, in a buffer for each owner under one map. One thread uses it. */
final class Outbox {
    private static final int LARGE_WORDS = 1 << 16;
    private static final int LARGE_WORDS_PER_OWNER = 1 << 9;

    private final BatchKind kind;
    private final BatchCodec codec;
    private final LowBitsHash hash;
    private final short[] owners;
    private final int self;
    private final boolean ownsAll;
    private final int words;
    private final int ownerCount;
    private final Sorter sorter;
    private int waitingWords;

    Outbox(BatchKind kind, Shape shape, ShardMap map, int self) {
        this.kind = kind;
        this.self = self;
        codec = new BatchCodec(shape);
        hash = new LowBitsHash(shape, LowBitsHash.bitsOf(shape, map.function()));
        owners = map.owners();
        words = shape.words();
        int last = self;
        boolean anyOther = false;
        for (short owner : owners) {
            last = Math.max(last, owner);
            anyOther |= owner != self;
        }
        ownsAll = !anyOther;
        ownerCount = last + 1;
        sorter = new Sorter(words, ownerCount);
    }

    boolean isEmpty() {
        return waitingWords == 0;
    }

    boolean isLarge() {
        return waitingWords >= LARGE_WORDS + LARGE_WORDS_PER_OWNER * ownerCount;
    }

    /** Takes other owners' states out of the first {@code count}, and returns how many stay, at the front. */
    int takeForeign(long[] states, int count) {
        if (ownsAll) {
            return count;
        }
        // Own states pass through a buffer too, since a branch on the owner could not be predicted.
        for (int offset = 0; offset < count * words; offset += words) {
            sorter.add(owners[hash.shardOf(states, offset)], states, offset);
        }
        int kept = self < 0 ? 0 : sorter.take(self, states);
        waitingWords += (count - kept) * words;
        return kept;
    }

    /** Takes a state if it is another owner's, and returns whether it is. */
    boolean takeIfForeign(long[] state) {
        int owner = owners[hash.shardOf(state, 0)];
        if (owner != self) {
            sorter.add(owner, state, 0);
            waitingWords += words;
        }
        return owner != self;
    }

    void drain(Shards.Outlet outlet) {
        if (waitingWords > 0) {
            waitingWords = 0;
            // A file of a checkpoint may be all for one owner, and the next all for another.
            int mostWordsKept = (int) (4 * LARGE_WORDS / Math.sqrt(ownerCount));
            sorter.drain(mostWordsKept, (owner, states, count) -> outlet.send(owner, codec.write(kind, states, count)));
        }
    }
}
