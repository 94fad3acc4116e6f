package org.reachline.explore.tables;

import static org.reachline.explore.tables.ShardFunction.SHARDS_PER_GROUP;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.KeyTable;

/**
 * The tables of a {@link MarkingStore}. Each has the markings of some neighbouring shards, at first those of a whole group.
 *
 * <p>A large table is split in two rather than doubled. That leaves no garbage, and no table so large that a team would wait for
 * the one thread that fills or copies it.
 */
final class ShardTables {
    private static final int SMALL_TABLES_PER_SPLIT_ONE = 8;

    private final int words;
    private final long seed;
    private final int bytesToSplit;
    private final MemoryAccount memory;

    // For each shard: its table, and how many shards that has, which is a power of 2.
    private final @Nullable KeyTable[] tables = new KeyTable[ShardMap.SHARDS];
    private final byte[] widths = new byte[ShardMap.SHARDS];

    ShardTables(int words, long seed, int bytesToSplit, MemoryAccount memory) {
        this.words = words;
        this.seed = seed;
        this.bytesToSplit = bytesToSplit;
        this.memory = memory;
        Arrays.fill(widths, (byte) SHARDS_PER_GROUP);
    }

    /** Makes the shard's table if there is none. */
    KeyTable of(int shard) {
        KeyTable table = tables[shard];
        return table != null ? table : newTable(shard);
    }

    private KeyTable newTable(int shard) {
        return enter(firstBeside(shard), SHARDS_PER_GROUP, new KeyTable(words, seed, memory));
    }

    /** Returns the first shard that has the same table. */
    int firstBeside(int shard) {
        return shard & -widths[shard];
    }

    /** Returns the tables of the groups from one up to another. */
    List<KeyTable> ofGroups(int from, int to) {
        List<KeyTable> found = new ArrayList<>();
        for (int shard = from * SHARDS_PER_GROUP; shard < to * SHARDS_PER_GROUP; shard += widths[shard]) {
            KeyTable table = tables[shard];
            if (table != null) {
                found.add(table);
            }
        }
        return found;
    }

    /** Lets go of a group's tables. */
    void forget(int group) {
        Arrays.fill(tables, group * SHARDS_PER_GROUP, (group + 1) * SHARDS_PER_GROUP, null);
        Arrays.fill(widths, group * SHARDS_PER_GROUP, (group + 1) * SHARDS_PER_GROUP, (byte) SHARDS_PER_GROUP);
    }

    /** Makes room for more markings of a shard. Other threads may do so for other tables meanwhile. */
    void grow(int shard) {
        KeyTable table = of(shard);
        int first = firstBeside(shard);
        int half = widths[shard] / 2;
        KeyTable upper = half > 0 && table.cells.length >= bytesToSplit / Integer.BYTES
                ? table.split(hash -> (ShardFunction.shardIn(0, hash) & half) != 0)
                : null;
        if (upper == null) {
            table.makeRoom();
        } else {
            enter(first, half, table);
            enter(first + half, half, upper);
        }
    }

    /** After a burst. Those that are nearly full grow too, so that they will not end the next one. */
    void growAllFull(Crew crew) {
        List<Integer> full = new ArrayList<>();
        for (int shard = 0; shard < tables.length; shard += widths[shard]) {
            if (of(shard).isNearlyFull()) {
                full.add(shard);
            }
        }
        full.sort(Comparator.comparingInt(shard -> -of(shard).size()));
        if (!full.isEmpty() && memory.roomBytes() > memory.heldBytes()) {
            crew.forEach(full.size(), (_, index) -> growAhead(full.get(index)));
        } else {
            full.forEach(this::grow);
        }
    }

    /** A small table grows twice, since each time that it fills stops the whole team. */
    private void growAhead(int shard) {
        grow(shard);
        if (of(shard).cells.length < bytesToSplit / SMALL_TABLES_PER_SPLIT_ONE / Integer.BYTES) {
            grow(shard);
        }
    }

    private KeyTable enter(int first, int width, KeyTable table) {
        Arrays.fill(tables, first, first + width, table);
        Arrays.fill(widths, first, first + width, (byte) width);
        return table;
    }
}
