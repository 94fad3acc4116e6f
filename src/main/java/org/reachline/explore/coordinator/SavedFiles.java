package org.reachline.explore.coordinator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.LoadProgress;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;

/**
 * The files of a checkpoint, in the order in which every attempt loads them. That takes the owners' files in turn, so that all their holders
 * read at once. Immutable.
 */
final class SavedFiles {
    private final List<Entry> entries;

    /**
     * One file.
     *
     * @param shards those of which it may have states. It is not changed.
     * @param resumable whether what it gives is kept after a fault. The pending states and the counts of shards with a log are not.
     */
    record Entry(StoredFile file, BitSet shards, boolean resumable, int position) {}

    /** Unless the readers' numbers of shards are {@code numberedAlike}, any file may have states of any shard. */
    SavedFiles(StateSpace space, Manifest saved, boolean numberedAlike) {
        List<Entry> numbered = new ArrayList<>();
        for (FileRange range : saved.ranges()) {
            BitSet shards = numberedAlike ? saved.index().shardsOf(range) : ShardMap.allShards();
            boolean resumable = space.refiresFromTables()
                    || CheckpointId.attemptOfLog(range.prefix()).isPresent();
            for (int number = range.first(); number < range.end(); number++) {
                numbered.add(
                        new Entry(new StoredFile(range.prefix() + number, range.holders()), shards, resumable, number));
            }
        }
        numbered.sort(Comparator.comparingInt(Entry::position)
                .thenComparing(entry -> entry.file().name()));
        entries = IntStream.range(0, numbered.size())
                .mapToObj(position -> {
                    Entry entry = numbered.get(position);
                    return new Entry(entry.file(), entry.shards(), entry.resumable(), position);
                })
                .toList();
    }

    /** Returns the resumable files that a load has yet to read. */
    List<Entry> leftFor(LoadProgress load) {
        BitSet shards = BitSet.valueOf(load.shards());
        return entries.stream()
                .filter(entry -> entry.resumable()
                        && entry.position() >= load.files()
                        && entry.shards().intersects(shards))
                .toList();
    }

    /** Returns the others, all of which every repair reads. */
    List<Entry> readLast() {
        return entries.stream().filter(entry -> !entry.resumable()).toList();
    }
}
