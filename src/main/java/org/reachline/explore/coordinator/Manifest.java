package org.reachline.explore.coordinator;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.Sighting;
import org.reachline.platform.store.Cbor;

/**
 * A checkpoint: every state that was visited or pending at one consistent cut, and what was found and spent until then.
 *
 * @param weights how much each shard holds, if the owners could tell
 * @param encoding how the states are written
 * @param shardFunction how the markings were divided
 * @param handedOver whether it ended a suspended attempt, so that resuming it follows no failure
 */
record Manifest(
        List<FileRange> ranges,
        List<Sample> weights,
        byte[] encoding,
        byte[] shardFunction,
        long states,
        long pendingWork,
        List<Sighting> sightings,
        long resumedStates,
        long networkBytes,
        long busyNanos,
        boolean handedOver,
        SnapshotIndex index) {
    /** Makes one without an index. */
    Manifest(
            List<FileRange> ranges,
            List<Sample> weights,
            byte[] encoding,
            byte[] shardFunction,
            long states,
            long pendingWork,
            List<Sighting> sightings,
            long resumedStates,
            long networkBytes,
            long busyNanos,
            boolean handedOver) {
        this(
                ranges,
                weights,
                encoding,
                shardFunction,
                states,
                pendingWork,
                sightings,
                resumedStates,
                networkBytes,
                busyNanos,
                handedOver,
                SnapshotIndex.NONE);
    }

    /** Returns the checkpoint of a run that has done nothing. */
    static Manifest empty(byte[] encoding) {
        return new Manifest(List.of(), List.of(), encoding, new byte[0], 0, 0, List.of(), 0, 0, 0, true);
    }

    /** Returns a new list. */
    List<StoredFile> files() {
        return ranges.stream().flatMap(FileRange::files).toList();
    }

    byte[] toBytes() {
        return Zstd.compress(Cbor.write(this), 1);
    }

    static Manifest read(byte[] bytes) {
        return Cbor.read(Zstd.decompress(bytes), Manifest.class);
    }

    Manifest withFiles(List<FileRange> stored, List<Sample> storedWeights) {
        return with(stored, storedWeights, index);
    }

    /** Takes the files that the owners have saved. */
    Manifest withParts(List<Note.Saved> parts, List<Sample> storedWeights) {
        return with(
                parts.stream()
                        .flatMap(part -> Stream.concat(part.log().stream(), part.snapshot().stream()))
                        .toList(),
                storedWeights,
                index.withLogs(parts));
    }

    /** Returns the prefixes of its logs that were written before an attempt. */
    List<String> logsBefore(long attempt) {
        return ranges.stream()
                .map(FileRange::prefix)
                .distinct()
                .filter(prefix -> CheckpointId.attemptOfLog(prefix).orElse(attempt) < attempt)
                .toList();
    }

    /** Adds an index, unless the owners number their shards by another function than this one, as they do on disk. */
    Manifest savedBy(CheckpointId checkpoint, WaveOrder.Assign assignment) {
        return Arrays.equals(shardFunction, assignment.map().function())
                ? with(ranges, weights, SnapshotIndex.of(checkpoint, assignment))
                : this;
    }

    private Manifest with(List<FileRange> stored, List<Sample> storedWeights, SnapshotIndex known) {
        return new Manifest(
                stored,
                storedWeights,
                encoding,
                shardFunction,
                states,
                pendingWork,
                sightings,
                resumedStates,
                networkBytes,
                busyNanos,
                handedOver,
                known);
    }
}
