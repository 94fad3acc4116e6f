package org.reachline.explore.coordinator;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.StoredFile;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Release;

/**
 * An entry of the checkpoint log: where a manifest is.
 *
 * @param release the build that wrote it. No other may read its files: how markings are packed follows from the code, and a
 *     checkpoint that is misread could still have the right number of states.
 * @param manifest of the checkpoint. One that is mended gets a further one.
 * @param busyNanos the work that the checkpoint saves
 * @param stranded the checkpoints that are further than this one, or as far, but whose holders were silent
 */
record Pointer(
        String release, CheckpointId id, StoredFile manifest, long busyNanos, long states, List<Stranded> stranded) {
    /** A checkpoint that could not be read for want of one file, of which a silent node may have a copy. */
    record Stranded(Pointer pointer, StoredFile missing) {}

    Stranded strandedBy(StoredFile missing) {
        return new Stranded(new Pointer(release, id, manifest, busyNanos, states, List.of()), missing);
    }

    /** Reads the entries of a log, and passes over those of another build. */
    static List<Pointer> readAll(List<byte[]> entries) {
        List<Pointer> pointers = new ArrayList<>();
        for (byte[] entry : entries) {
            try {
                pointers.add(Cbor.read(entry, Pointer.class));
            } catch (UncheckedIOException _) {
                // A checkpoint can be recomputed, so an unreadable one is as good as none.
            }
        }
        pointers.removeIf(pointer -> !Release.version().equals(pointer.release()));
        return pointers;
    }
}
