package org.reachline.explore.coordinator;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.reachline.shard.ShardMap;

/** Deals shards out to owners by their speeds, and leaves each with its present owner if that has room. */
final class ShardDealer {
    /** Stands for a shard's owner if it must move anyway. */
    static final short NOBODY = -1;

    private static final double SLACK = 1.1;

    private ShardDealer() {}

    /**
     * The shards that have shown no work are dealt out apart from the others, since the work will move on to them.
     *
     * @param shares each shard's part of the work
     * @param speeds each owner's part of the group's speed
     * @param present each shard's present owner, or {@link #NOBODY}
     */
    static short[] deal(double[] shares, double[] speeds, short[] present) {
        double least = Arrays.stream(shares).min().orElseThrow();
        IntArrayList quiet = new IntArrayList();
        IntArrayList busy = new IntArrayList();
        for (int shard = 0; shard < ShardMap.SHARDS; shard++) {
            (shares[shard] > least ? busy : quiet).add(shard);
        }
        busy.sort((one, other) -> Double.compare(shares[other], shares[one]));
        double[] equal = new double[ShardMap.SHARDS];
        Arrays.fill(equal, 1);
        short[] owners = present.clone();
        deal(quiet, equal, speeds, owners);
        deal(busy, shares, speeds, owners);
        return owners;
    }

    /** Returns the time that the slowest owner needs for its part, where the whole group needs 1 at best. */
    static double makespan(double[] shares, double[] speeds, short[] owners) {
        double[] loads = new double[speeds.length];
        for (int shard = 0; shard < owners.length; shard++) {
            loads[owners[shard]] += shares[shard];
        }
        return IntStream.range(0, loads.length)
                .mapToDouble(owner -> loads[owner] / speeds[owner])
                .max()
                .orElseThrow();
    }

    private static void deal(IntArrayList shards, double[] shares, double[] speeds, short[] owners) {
        double total = shards.intStream().mapToDouble(shard -> shares[shard]).sum();
        double[] loads = new double[speeds.length];
        IntArrayList moving = new IntArrayList();
        for (int shard : shards) {
            int owner = owners[shard];
            if (owner != NOBODY
                    && (loads[owner] == 0 || loads[owner] + shares[shard] <= SLACK * total * speeds[owner])) {
                loads[owner] += shares[shard];
            } else {
                moving.add(shard);
            }
        }
        PriorityQueue<Integer> leastLoaded =
                new PriorityQueue<>(Comparator.<Integer>comparingDouble(owner -> loads[owner] / speeds[owner])
                        .thenComparingDouble(owner -> -speeds[owner]));
        IntStream.range(0, speeds.length).forEach(leastLoaded::add);
        for (int shard : moving) {
            int owner = leastLoaded.remove();
            owners[shard] = (short) owner;
            loads[owner] += shares[shard];
            leastLoaded.add(owner);
        }
    }
}
