package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.State;
import org.reachline.platform.transport.Peer;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.PartName;

/** Something that one worker tells the coordinator once, in its next report. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Note {
    /** A worker has joined on a node that had so much memory free. */
    record Room(Peer node, long bytes) implements Note {}

    /** A worker has tables from an earlier attempt. */
    record Survived(KeptShards shards) implements Note {}

    /** A goal was met. */
    record Sighted(Sighting sighting) implements Note {}

    /** A worker's sample, and for how long it was busy with the work that the sample stands for. */
    record Surveyed(int worker, Sample sample, long busyNanos) implements Note {}

    /** How much each of a worker's shards holds at the checkpoint that it has just begun. */
    record Weighed(Sample weights) implements Note {}

    /** A worker has written its part of a checkpoint, and held for so long to do that. */
    record Written(long heldNanos) implements Note {}

    /** A worker's tables near their largest size. It says so in every report. */
    record Crowded() implements Note {}

    /** A successor of this state does not fit the encoding. */
    record Outgrown(State source) implements Note {}

    /**
     * All of a worker's part of a checkpoint is durable.
     *
     * @param log the files that its later checkpoints will have too
     * @param snapshot the files of this checkpoint alone
     */
    record Saved(int checkpoint, List<FileRange> log, List<FileRange> snapshot) implements Note {}

    /** A worker's part of a checkpoint could not be made durable. */
    record NotSaved(int checkpoint, String cause) implements Note {}

    /** Each holder of a file has no intact copy, or is one of the {@code silent} nodes. */
    record Lost(String file, List<Peer> silent) implements Note {}

    /** A file could not be read in a repair, which can do without it. */
    record Unread(String file) implements Note {}

    /** See {@link org.reachline.explore.shard.ShardRepair#uncountedStates}. */
    record Uncounted(long states) implements Note {}

    /** A part of the kept graph could not be read. */
    record PartLost() implements Note {}

    /** All the markings that a worker owns. */
    record Listed(List<MarkingDiagram> markings) implements Note {}

    /** The parts that a worker has stored. It says so together with its count. */
    record Kept(List<PartName> parts) implements Note {}

    /** A worker's answer to an order on sets. */
    record Answered(SetOrder.Answer answer) implements Note {}

    /** A worker has counted all that it owns. */
    record Counted(List<Tally> tallies) implements Note {}
}
