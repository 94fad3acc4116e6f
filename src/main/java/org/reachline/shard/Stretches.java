package org.reachline.shard;

import java.util.Arrays;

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
        return deal(owners, nobody);
    }

    /**
     * Leaves each owner its first groups, since those hold its states, and deals the rest in their order.
     *
     * @param present each shard's owner, or a negative number if it must move
     */
    public ShardMap deal(int owners, short[] present) {
        int size = ShardMap.SHARDS / groups;
        int[] room = new int[owners];
        Arrays.setAll(room, owner -> (owner + 1) * groups / owners - owner * groups / owners);
        short[] dealt = new short[ShardMap.SHARDS];
        for (int first = 0; first < dealt.length; first += size) {
            boolean stays = present[first] >= 0 && room[present[first]]-- > 0;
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
