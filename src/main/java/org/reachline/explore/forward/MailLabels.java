package org.reachline.explore.forward;

import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;

/**
 * What owners that run freely tell each other of a set: its depth, and its marking's group, which is costly to find again. Other
 * owners, and checkpoints, give no label.
 */
final class MailLabels {
    static final int NONE = 0;

    /** Deeper sets are taken in the order of their arrival. */
    private static final int GREATEST_DEPTH = (1 << 30) / ShardFunction.GROUPS - 1;

    private MailLabels() {}

    /** Returns the label of a set that now leaves a store for a shard. */
    static int of(MarkingStore store, int shard) {
        return store.grouping.isByHomes()
                ? Math.min(store.frontier.depth() + 1, GREATEST_DEPTH) * ShardFunction.GROUPS
                        + ShardFunction.groupOf(shard)
                : NONE;
    }

    static int depthOf(int label) {
        return label / ShardFunction.GROUPS;
    }

    static int groupOf(int label) {
        return label % ShardFunction.GROUPS;
    }
}
