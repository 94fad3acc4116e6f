package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredFile;
import org.reachline.store.Cbor;
import org.reachline.transport.Peer;

/**
 * Writes one worker's part of one checkpoint. The worker holds only until the files are written; they are then synced
 * and copied one at a time, while the search goes on. Used by that worker's thread.
 */
final class CheckpointWriter {
    private static final int MOST_WRITES = 4;

    private final Actor worker;
    private final RunFiles files;
    private final int checkpoint;
    private final String prefix;
    private final Iterator<byte[]> batches;
    private final List<Peer> copyTargets;
    private final Consumer<Note> notes;
    private final List<StoredFile> secured = new ArrayList<>();
    private int begun;
    private int writing;
    private boolean holding = true;

    CheckpointWriter(
            Actor worker,
            RunFiles files,
            int checkpoint,
            String prefix,
            Iterator<byte[]> batches,
            List<Peer> copyTargets,
            Consumer<Note> notes) {
        this.worker = worker;
        this.files = files;
        this.checkpoint = checkpoint;
        this.prefix = prefix;
        this.batches = batches;
        this.copyTargets = copyTargets;
        this.notes = notes;
    }

    /** Whether the states must still stay as they are. */
    boolean holding() {
        return holding;
    }

    /** Does a bounded amount of work, and returns whether it could. */
    boolean advance() {
        if (!holding || writing == MOST_WRITES) {
            return false;
        }
        if (batches.hasNext()) {
            writing++;
            byte[] content = Cbor.write(Compression.compressed(0, batches.next()));
            worker.await(files.write(prefix + begun++, content), _ -> writing--, this::giveUp);
            return true;
        }
        if (writing == 0) {
            holding = false;
            secureNext();
        }
        return false;
    }

    private void secureNext() {
        if (secured.size() == begun) {
            notes.accept(new Note.Saved(checkpoint, secured));
            return;
        }
        String name = prefix + secured.size();
        worker.await(
                files.secure(name, copyTargets),
                holders -> {
                    secured.add(new StoredFile(name, holders));
                    secureNext();
                },
                this::giveUp);
    }

    private void giveUp(Throwable cause) {
        holding = false;
        notes.accept(new Note.NotSaved(checkpoint, cause.toString()));
    }
}
