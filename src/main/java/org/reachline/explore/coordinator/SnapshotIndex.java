package org.reachline.explore.coordinator;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.ShardMap;

/**
 * Tells which files of a checkpoint a repair must read.
 *
 * @param shardsByPrefix the shards of each owner, as {@link BitSet#toLongArray()} gives them, by the prefixes of its files
 */
record SnapshotIndex(Map<String, long[]> shardsByPrefix) {
    static final SnapshotIndex NONE = new SnapshotIndex(Map.of());

    static SnapshotIndex of(CheckpointId checkpoint, WaveOrder.Assign assignment) {
        Map<String, long[]> shards = new TreeMap<>();
        List<SearchParty> owners = assignment.owners();
        for (int owner = 0; owner < owners.size(); owner++) {
            shards.put(
                    checkpoint.snapshotPrefix(owners.get(owner).number()),
                    assignment.map().shardsOf(owner).toLongArray());
        }
        return new SnapshotIndex(shards);
    }

    /** Adds the owners' logs. Each has all states of the shards that its owner then had. */
    SnapshotIndex withLogs(List<Note.Saved> parts) {
        Map<String, long[]> shards = new TreeMap<>(shardsByPrefix);
        for (Note.Saved part : parts) {
            long[] owned = part.snapshot().isEmpty()
                    ? null
                    : shards.get(part.snapshot().getFirst().prefix());
            if (owned != null) {
                part.log().forEach(files -> shards.put(files.prefix(), owned));
            }
        }
        return new SnapshotIndex(shards);
    }

    /** Returns the shards of which some files may have states. */
    BitSet shardsOf(FileRange files) {
        long[] held = shardsByPrefix.get(files.prefix());
        return held == null ? ShardMap.allShards() : BitSet.valueOf(held);
    }
}
