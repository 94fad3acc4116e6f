package org.reachline.explore.message;

import java.util.Comparator;
import java.util.List;
import org.reachline.explore.shard.Sighting;

/**
 * What a search has found and spent up to a consistent cut. Every owner remembers it, so that it outlasts the coordinator and the owners
 * that had these states before.
 *
 * @param contained the last few checkpoints of which every shard holds at least all states, once the epoch is searched
 */
public record SearchPast(
        Start start, List<Sighting> sightings, long busyNanos, long networkBytes, List<CheckpointId> contained) {
    public static final SearchPast NONE = new SearchPast(new Start(0, 0), List.of(), 0, 0, List.of());

    /** Names one set of workers that have divided the shards between them, by the attempt and the lowest number that they can have. */
    public record Start(long attempt, int firstWorker) {
        public static final Comparator<Start> OLDEST_FIRST =
                Comparator.comparingLong(Start::attempt).thenComparingInt(Start::firstWorker);
    }
}
