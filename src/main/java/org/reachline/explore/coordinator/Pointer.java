package org.reachline.explore.coordinator;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.StoredFile;
import org.reachline.model.task.JudgingRules;
import org.reachline.platform.store.Cbor;

/**
 * An entry of the checkpoint log: where a manifest is.
 *
 * @param release the {@link #format} of the build that wrote it. Releases up to 0.6.0 stored the build itself.
 * @param manifest of the checkpoint. One that is mended gets a further one.
 * @param busyNanos the work that the checkpoint saves
 * @param stranded the checkpoints that are further than this one, or as far, but whose holders were silent
 * @param earlierLogs the prefixes of those of its logs that earlier attempts wrote
 */
record Pointer(
        String release,
        CheckpointId id,
        StoredFile manifest,
        long busyNanos,
        long states,
        List<Stranded> stranded,
        List<String> earlierLogs) {
    /** Raise it when a checkpoint's files, the packing of states or their shards change. {@code SavedCheckpointsTest} resumes samples of it. */
    private static final int VERSION = 3;

    /** A checkpoint that could not be read for want of one file, of which a silent node may have a copy. */
    record Stranded(Pointer pointer, StoredFile missing) {}

    /** Names what a build must share to resume the files. A search that an engine with a mended fault began may lack states, so the rules count too. */
    static String format() {
        return VERSION + "/" + JudgingRules.CURRENT.engines();
    }

    Stranded strandedBy(StoredFile missing) {
        return new Stranded(new Pointer(release, id, manifest, busyNanos, states, List.of(), earlierLogs), missing);
    }

    /** Reads the entries of a log that are not given up, and passes over those of another format. */
    static List<Pointer> readAll(List<byte[]> entries) {
        List<Pointer> pointers = new ArrayList<>();
        for (byte[] entry : entries) {
            if (CheckpointLog.givesUpEarlier(entry)) {
                break;
            }
            try {
                pointers.add(Cbor.read(entry, Pointer.class));
            } catch (UncheckedIOException _) {
                // A checkpoint can be recomputed, so an unreadable one is as good as none.
            }
        }
        pointers.removeIf(pointer -> !format().equals(pointer.release()));
        return pointers;
    }
}
