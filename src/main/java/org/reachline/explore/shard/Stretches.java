package org.reachline.explore.shard;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * The division of a deep, narrow graph. Its groups of shards lie along it in their order, and take about equal work. An
 * owner gets a <i>stretch</i> of groups in a row, and searches it from a state at its beginning. Few steps leave a stretch,
 * so the owners need no rounds.
 */
public record Stretches(int groups, int usefulOwners) {
    /** Returns the first map for some owners. */
    public ShardMap deal(int owners) {
        short[] nobody = new short[ShardMap.SHARDS];
        Arrays.fill(nobody, (short) -1);
        return deal(owners, nobody, List.of());
    }

    /** Returns an owner's sample, which names the groups that hold too many states to be worth moving. */
    public static Sample sampleOf(IntStream heavyGroups) {
        return new Sample(0, new NumberWriter().writeList(heavyGroups.toArray()).toBytes());
    }

    /**
     * Leaves each owner what it has searched, and deals the groups that lie ahead evenly. An owner keeps the first of those,
     * where its search goes on.
     *
     * @param present each shard's owner, or a negative number if it must move
     */
    public ShardMap deal(int owners, short[] present, List<Sample> samples) {
        int size = ShardMap.SHARDS / groups;
        BitSet searched = new BitSet();
        for (Sample sample : samples) {
            NumberReader in = new NumberReader(sample.content());
            in.readList(in::readInt).forEach(group -> searched.set(group, present[group * size] >= 0));
        }
        int ahead = groups - searched.cardinality();
        int[] room = new int[owners];
        Arrays.setAll(room, owner -> (owner + 1) * ahead / owners - owner * ahead / owners);
        short[] dealt = new short[ShardMap.SHARDS];
        for (int first = 0; first < dealt.length; first += size) {
            boolean stays = searched.get(first / size) || (present[first] >= 0 && room[present[first]]-- > 0);
            Arrays.fill(dealt, first, first + size, stays ? present[first] : -1);
        }
        short owner = 0;
        for (int first = 0; first < dealt.length; first += size) {
            if (dealt[first] < 0) {
                while (room[owner]-- <= 0) {
                    owner++;
                }
                Arrays.fill(dealt, first, first + size, owner);
            }
        }
        return new ShardMap(new byte[0], dealt);
    }
}
