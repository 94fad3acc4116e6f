package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredFile;
import org.reachline.shard.Shards;
import org.reachline.store.Cbor;

/** Reads some files of a checkpoint into one worker's shards, a few ahead. Used by that worker's thread. */
final class CheckpointReader {
    private static final int MOST_AHEAD = 4;

    private final Actor worker;
    private final RunFiles files;
    private final Consumer<Note> notes;
    private final Deque<StoredFile> unread;
    private final Deque<byte[]> read = new ArrayDeque<>();

    /** A file that is lost stays in this count, so the worker never seems to have finished. */
    private int ahead;

    CheckpointReader(Actor worker, RunFiles files, List<StoredFile> wanted, Consumer<Note> notes) {
        this.worker = worker;
        this.files = files;
        this.notes = notes;
        unread = new ArrayDeque<>(wanted);
    }

    boolean finished() {
        return unread.isEmpty() && ahead == 0;
    }

    /** Takes in one file if it has arrived, and returns whether it had. */
    boolean advance(Shards shards) {
        for (; ahead < MOST_AHEAD && !unread.isEmpty(); ahead++) {
            StoredFile file = unread.remove();
            worker.await(
                    files.read(file.name(), file.holders()), read::add, _ -> notes.accept(new Note.Lost(file.name())));
        }
        byte[] content = read.poll();
        if (content != null) {
            ahead--;
            shards.absorb(Compression.statesOf(Cbor.read(content, Batch.class)));
        }
        return content != null;
    }
}
