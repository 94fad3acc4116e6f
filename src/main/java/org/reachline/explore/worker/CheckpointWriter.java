package org.reachline.explore.worker;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.ShardSnapshots;

/**
 * Saves one worker's part of one checkpoint: its log so far, and a snapshot. The worker holds only until the files are
 * written; they are then synced and copied while the search goes on. If the log is broken, the snapshot holds its states too.
 * Used by that worker's thread.
 */
final class CheckpointWriter {
    private final CheckpointId checkpoint;
    private final OwnerLog log;
    private final FileSeries snapshot;
    private final Iterator<byte[]> unlogged;
    private final Iterator<byte[]> batches;
    private final Iterator<byte[]> inPlaceOfLog;
    private final boolean withoutLog;
    private final int copies;
    private final int threads;
    private final List<SearchParty> owners;
    private final Consumer<Note> notes;
    private final LongSupplier clock;
    private final long startNanos;
    private boolean holding = true;

    CheckpointWriter(
            CheckpointId checkpoint,
            OwnerLog log,
            FileSeries snapshot,
            ShardSnapshots shards,
            int copies,
            int threads,
            List<SearchParty> owners,
            Consumer<Note> notes,
            LongSupplier clock) {
        this.clock = clock;
        startNanos = clock.getAsLong();
        this.checkpoint = checkpoint;
        this.log = log;
        this.snapshot = snapshot;
        unlogged = Iterators.transform(shards.takeUnlogged(), BatchFile::uncompressed);
        batches = shards.snapshot(batch -> BatchFile.of(batch, copies > 1));
        inPlaceOfLog = Iterators.transform(shards.inPlaceOfLog(), BatchFile::uncompressed);
        withoutLog = log.broken();
        this.copies = copies;
        this.threads = threads;
        this.owners = owners;
        this.notes = notes;
    }

    /** Whether the states must still stay as they are. */
    boolean holding() {
        return holding;
    }

    /** Does a bounded amount of work, and returns whether it could. */
    boolean advance() {
        if (!holding || snapshot.congested(threads)) {
            return false;
        }
        if (unlogged.hasNext()) {
            boolean possible = !log.congested();
            if (possible) {
                log.write(unlogged.next());
            }
            return possible;
        }
        if (batches.hasNext()) {
            snapshot.write(batches.next());
            return true;
        }
        if (withoutLog && !snapshot.broken() && inPlaceOfLog.hasNext()) {
            snapshot.write(inPlaceOfLog.next());
            return true;
        }
        if (!snapshot.writing() && !log.writing()) {
            holding = false;
            log.mark(checkpoint);
            notes.accept(new Note.Written(clock.getAsLong() - startNanos));
            if (withoutLog) {
                secureSnapshot(List.of());
                // If this succeeds, the next checkpoint can use the log again.
                log.secure(owners, copies, _ -> {}, _ -> {});
            } else {
                log.secure(owners, copies, this::secureSnapshot, this::giveUp);
            }
        }
        return false;
    }

    private void secureSnapshot(List<FileRange> logged) {
        snapshot.secure(
                snapshot.size(),
                owners,
                copies,
                files -> notes.accept(new Note.Saved(checkpoint.number(), logged, files)),
                this::giveUp);
    }

    private void giveUp(Throwable cause) {
        snapshot.deleteUnsecured();
        notes.accept(new Note.NotSaved(checkpoint.number(), cause.toString()));
    }
}
