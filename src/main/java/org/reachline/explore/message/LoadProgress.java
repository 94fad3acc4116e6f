package org.reachline.explore.message;

import java.util.BitSet;
import java.util.List;

/**
 * How far some shards are loaded from a checkpoint.
 *
 * @param shards as {@link BitSet#toLongArray()} gives them
 * @param files they hold their states of so many of its files, in an order that all attempts share
 */
public record LoadProgress(long[] shards, int files) {
    /** They lack only their pending states. */
    public static final int BUT_FOR_PENDING = Integer.MAX_VALUE - 1;

    /** They hold all that they will get. */
    public static final int COMPLETE = Integer.MAX_VALUE;

    public static LoadProgress of(BitSet shards, int files) {
        return new LoadProgress(shards.toLongArray(), files);
    }

    public static BitSet shardsOf(List<LoadProgress> loads) {
        BitSet all = new BitSet();
        loads.forEach(load -> all.or(BitSet.valueOf(load.shards())));
        return all;
    }

    public boolean hasEnded() {
        return files == COMPLETE;
    }

    /** Returns that of the shards which are also among some. */
    public LoadProgress within(BitSet some) {
        BitSet both = BitSet.valueOf(shards);
        both.and(some);
        return of(both, files);
    }

    /** Returns that of the others. */
    public LoadProgress outside(BitSet some) {
        BitSet rest = BitSet.valueOf(shards);
        rest.andNot(some);
        return of(rest, files);
    }

    public boolean hasShards() {
        return shards.length > 0;
    }
}
