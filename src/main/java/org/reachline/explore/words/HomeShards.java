package org.reachline.explore.words;

import org.reachline.explore.shard.ShardMap;
import org.reachline.states.symbolic.HomeFinder;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.PackedWords;

/** Finds the shards of reachable markings, by a hash of their whole {@link HomeFinder homes}. One thread uses it at a time. */
public final class HomeShards {
    private final HomeFinder homes;
    private final int words;
    private final int[] markings;
    private final int[] shards;
    private int count;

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

    /** Notes the marking that begins at {@code at} for {@link #findAll}. */
    void ask(int[] source, int at) {
        PackedWords.copy(source, at, markings, count++ * words, words);
    }

    /** Returns the shards of the noted markings, in their order. The next call overwrites the array. */
    int[] findAll() {
        homes.findWhole(markings, count, shards);
        for (; count > 0; count--) {
            shards[count - 1] = (shards[count - 1] >>> Byte.SIZE) % ShardMap.SHARDS;
        }
        return shards;
    }
}
