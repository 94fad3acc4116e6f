package org.reachline.explore.message;

import java.util.Comparator;
import java.util.List;
import org.reachline.explore.shard.Sighting;

/**
 * What a search has found and spent up to a consistent cut. Every owner remembers it, so that it outlasts the coordinator and the owners
 * that had these states before.
 *
 * @param contained the last few checkpoints of which the shards hold at least all states, once the epoch is searched
 */
public record SearchPast(
        Start start, List<Sighting> sightings, long busyNanos, long networkBytes, List<Contained> contained) {
    public static final SearchPast NONE = new SearchPast(new Start(0, 0), List.of(), 0, 0, List.of());

    /**
     * A checkpoint that the shards contain.
     *
     * @param except those that were made again without it, as {@link java.util.BitSet#toLongArray()} gives them. None of them may be loaded from it.
     */
    public record Contained(CheckpointId checkpoint, long[] except) {
        public Contained(CheckpointId checkpoint) {
            this(checkpoint, new long[0]);
        }
    }

    /** Names one set of workers that have divided the shards between them, by the attempt and the lowest number that they can have. */
    public record Start(long attempt, int firstWorker) {
        public static final Comparator<Start> OLDEST_FIRST =
                Comparator.comparingLong(Start::attempt).thenComparingInt(Start::firstWorker);
    }
}
