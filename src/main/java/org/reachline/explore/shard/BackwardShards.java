package org.reachline.explore.shard;

import java.util.List;

/**
 * The shards of an owner that has counted its states, and now works on sets of them. {@link #expand} carries out its orders, and
 * those count as pending. It gains no states, and they neither move nor are saved.
 */
public interface BackwardShards extends ShardExchange {
    /** Takes orders, at a consistent cut at which any earlier ones are done or given up. Only the last may need batches. */
    void obey(List<SetOrder> orders);

    List<SetOrder.Answer> takeAnswers();

    /**
     * Takes the place of {@link #close} if it returns true. It has then freed all that it has computed, and the shards that turned backward are as
     * they were after their count. It may throw for lack of memory, and must then be closed.
     */
    default boolean turnForward() {
        return false;
    }
}
