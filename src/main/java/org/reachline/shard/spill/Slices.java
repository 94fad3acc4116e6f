package org.reachline.shard.spill;

import com.google.common.primitives.Shorts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.shard.ShardMap;

/**
 * One owner's slices, and where each of its batches on disk is bound for. One thread uses it.
 *
 * <p>To tables in memory, each slice is one more owner after those of the group. So they sort states into slices by
 * passing on what is not theirs. The batches of a shard keep their order, since a packed state must be restored as
 * visited before it arrives as a successor.
 */
final class Slices {
    private static final int MOST = 512;

    /** Batches that may hold states of any shard. */
    final Deque<BatchStore.Stored> unsorted = new ArrayDeque<>();

    final Deque<Addressed> outgoing = new ArrayDeque<>();
    private final List<Slice> slices = new ArrayList<>();
    private ShardMap map = new ShardMap(new byte[0], new short[0]);
    private int groupSize;

    /** A batch for an owner of the group, or for a slice. */
    record Addressed(int owner, BatchStore.Stored batch) {}

    List<Slice> all() {
        return slices;
    }

    ShardMap map() {
        return map;
    }

    /** Deals an owner's shards out to as many slices as it had. All that they held must be sorted again. */
    void assign(ShardMap groupMap, int self) {
        int count = Math.max(1, slices.size());
        slices.forEach(slice -> unsorted.addAll(slice.empty()));
        slices.clear();
        short[] owners = groupMap.owners().clone();
        groupSize = Shorts.max(owners) + 1;
        for (int shard = 0, dealt = 0; shard < owners.length; shard++) {
            if (owners[shard] == self) {
                owners[shard] = (short) (dealt < count ? add() : slices.get(dealt % count)).index;
                dealt++;
            }
        }
        map = new ShardMap(groupMap.function(), owners);
    }

    void deliver(Addressed sent) {
        if (sent.owner() < groupSize) {
            outgoing.add(sent);
        } else {
            slices.get(sent.owner() - groupSize).receive(sent.batch());
        }
    }

    boolean maySplit(Slice slice) {
        return slices.size() < MOST && shardsOf(slice).length > 1;
    }

    void split(Slice slice) {
        int[] shards = shardsOf(slice);
        short[] owners = map.owners().clone();
        Slice half = add();
        for (int position = 1; position < shards.length; position += 2) {
            owners[shards[position]] = (short) half.index;
        }
        map = new ShardMap(map.function(), owners);
        slice.empty().reversed().forEach(unsorted::addFirst);
    }

    private int[] shardsOf(Slice slice) {
        return IntStream.range(0, ShardMap.SHARDS)
                .filter(shard -> map.owners()[shard] == slice.index)
                .toArray();
    }

    private Slice add() {
        slices.add(new Slice(groupSize + slices.size()));
        return slices.getLast();
    }
}
