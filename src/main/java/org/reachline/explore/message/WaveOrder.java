package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.states.part.GraphManifest;

/** What a wave tells each worker to do before it reports. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface WaveOrder {
    /** Creates the worker, which prepares its tables. It owns nothing yet. */
    record Join(Plan plan, byte[] encoding, @Nullable Spill spill) implements WaveOrder {}

    /** Creates the worker, which takes over tables that an earlier attempt has left on its node, if there are any, and tells of them. */
    record Muster(Plan plan) implements WaveOrder {}

    /**
     * Begins an epoch, at a consistent cut. The worker holds, and hands over the shards that it loses.
     *
     * @param owners the workers by their index in the map
     */
    record Assign(int epoch, List<SearchParty> owners, ShardMap map, SearchPast past) implements WaveOrder {
        public Assign(int epoch, List<SearchParty> owners, ShardMap map) {
            this(epoch, owners, map, SearchPast.NONE);
        }

        public Assign after(SearchPast known) {
            return new Assign(epoch, owners, map, known);
        }
    }

    /**
     * Makes the workers that have kept their tables finish the exchange of their last epoch. Each sends again the batches that may not have arrived,
     * and then what is outgoing. What is bound for other owners is dropped.
     *
     * @param indexes the index that each survivor had in that epoch
     * @param mostMissing for each survivor, the most of its batches that another one lacks
     */
    record Flush(List<SearchParty> survivors, int[] indexes, int[] mostMissing) implements WaveOrder {}

    /**
     * Begins an epoch in which some shards are made again, as {@link org.reachline.explore.shard.ShardRepair} says. A worker already has the other
     * shards that it is assigned, and drops all states besides.
     *
     * @param lost as {@link java.util.BitSet#toLongArray()} gives them
     * @param checkpoint the one from which a {@link Load} follows
     * @param rollsBack whether each worker removes the states that it has gained since that. A {@link Match} then ends the repair.
     * @param keepsLogs whether the workers' logs may serve further checkpoints
     */
    record Repair(
            Assign assignment, long[] lost, @Nullable CheckpointId checkpoint, boolean rollsBack, boolean keepsLogs)
            implements WaveOrder {}

    /** At a consistent cut: says how far some shards are loaded from a checkpoint, if there is one. Their owners keep them after a fault. */
    record Loaded(@Nullable CheckpointId checkpoint, List<LoadProgress> loads) implements WaveOrder {}

    /**
     * Once all have heard that the loads have ended, makes each owner send the successors in some shards again.
     *
     * @param restored those that were loaded from the checkpoint
     * @param empty the others
     * @param intact whether the fault has cost no owner, so that there is nothing to do
     */
    record Refire(@Nullable CheckpointId checkpoint, long[] restored, long[] empty, boolean intact)
            implements WaveOrder {}

    /** Makes the first owner add the task's entry states. It also ends a repair. */
    record Begin() implements WaveOrder {}

    /**
     * Makes each of some workers read a file of a checkpoint, and pass on what it does not own.
     *
     * @param shards those whose states are wanted in a repair
     * @param needed whether a file that cannot be read is {@link Note.Lost}, or only {@link Note.Unread}
     */
    record Load(List<Reading> readings, long[] shards, ReaderPatience patience, boolean needed) implements WaveOrder {}

    /** Makes each owner read its share of a kept graph's parts, and pass on what it does not own. */
    record LoadParts(GraphManifest graph) implements WaveOrder {}

    /**
     * Enters a phase, or stays in it.
     *
     * @param creditBytes how much the worker may send until the next poll
     * @param threads how many it may use until then
     * @param starved whether the group has lacked work for so long that an idle owner should scout
     */
    record Poll(Phase phase, long creditBytes, int threads, boolean starved) implements WaveOrder {}

    /** Notes a sample of this many edges. */
    record Survey(int sampleSize) implements WaveOrder {}

    /** At a consistent cut: deletes garbage, writes everything to files, and starts making those durable on so many nodes. */
    record Save(int checkpoint, Sweep sweep, int copies) implements WaveOrder {}

    /** At a consistent cut, after a move or a restore: says that all shards hold just what they do in a checkpoint. */
    record Match(CheckpointId checkpoint) implements WaveOrder {}

    /** Before counting: makes each owner list its markings as it counts, unless they are too many or take too many bytes. */
    record ListMarkings(long mostMarkings, int mostBytes) implements WaveOrder {}

    /** Before counting: makes each owner store its states as parts before it gives its count. */
    record KeepParts() implements WaveOrder {}

    /** After counting: begins an epoch with the same map, in which the owners work on sets of their states. */
    record TurnBackward(Assign assignment) implements WaveOrder {}

    /** After that, at a consistent cut: the worker holds, and carries out these orders whenever it is to expand. */
    record OnSets(List<SetOrder> orders) implements WaveOrder {}

    /** Frees everything and ends the worker. */
    record Leave() implements WaveOrder {}

    /** A file, and the number of the worker that reads it. */
    record Reading(int worker, StoredFile file) {}

    /** What workers do. They take in batches, and send what is outgoing, in every phase. */
    enum Phase {
        HOLD,
        EXPAND,
        COUNT
    }
}
