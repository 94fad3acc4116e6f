package org.reachline.explore.words;

import org.reachline.explore.shard.ShardMap;
import org.reachline.states.symbolic.HomeFinder;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.PackedWords;

/** Finds the shards of reachable markings, by a hash of their whole {@link HomeFinder homes}. One thread uses it at a time. */
public final class HomeShards {
    private static final int WORK_PER_MARKING = 2;

    private final HomeFinder homes;
    private final int words;
    private final int[] markings;
    private final int[] shards;
    private int count;
    private long passed;

    public HomeShards(SetGraph graph, int atOnce) {
        homes = new HomeFinder(graph);
        words = graph.codec().words();
        markings = new int[atOnce * words];
        shards = new int[atOnce];
    }

    /** The array begins with the marking's words. */
    public int shardOf(int[] marking) {
        ask(marking, 0);
        return findAll()[0];
    }

    /** Returns the work since the last call. */
    public long takeWork() {
        long work = WORK_PER_MARKING * passed;
        passed = 0;
        return work;
    }

    /** Notes the marking that begins at {@code at} for {@link #findAll}. */
    void ask(int[] source, int at) {
        PackedWords.copy(source, at, markings, count++ * words, words);
    }

    /** Returns the shards of the noted markings, in their order. The next call overwrites the array. */
    int[] findAll() {
        passed += homes.findWhole(markings, count, shards);
        for (; count > 0; count--) {
            shards[count - 1] = (shards[count - 1] >>> Byte.SIZE) % ShardMap.SHARDS;
        }
        return shards;
    }
}
