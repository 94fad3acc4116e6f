package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.reachline.explore.group.FileFinder;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredFile;

/** Reads some files of a checkpoint into one worker's shards, a few ahead. Used by that worker's thread. */
final class CheckpointReader implements StateReader {
    private static final int MOST_AHEAD = 4;

    private final Consumer<byte[]> shards;
    private final FileFinder finder;
    private final Consumer<Note> notes;
    private final boolean needed;
    private final Deque<StoredFile> unread;
    private final Deque<Map.Entry<StoredFile, byte[]>> read = new ArrayDeque<>();

    /** A needed file that is lost stays in this count, so the worker never seems to have finished. */
    private int ahead;

    CheckpointReader(
            Consumer<byte[]> shards, boolean needed, FileFinder finder, List<StoredFile> wanted, Consumer<Note> notes) {
        this.shards = shards;
        this.needed = needed;
        this.finder = finder;
        this.notes = notes;
        unread = new ArrayDeque<>(wanted);
    }

    @Override
    public boolean finished() {
        return unread.isEmpty() && ahead == 0;
    }

    @Override
    public boolean advance() {
        for (; ahead < MOST_AHEAD && !unread.isEmpty(); ahead++) {
            StoredFile file = unread.remove();
            finder.find(file, content -> read.add(Map.entry(file, content)), () -> lose(file));
        }
        finder.advance();
        Map.Entry<StoredFile, byte[]> arrived = read.poll();
        if (arrived == null) {
            return false;
        }
        BatchFile.batchIn(arrived.getValue())
                .ifPresentOrElse(
                        batch -> {
                            ahead--;
                            shards.accept(batch);
                        },
                        () -> lose(arrived.getKey()));
        return true;
    }

    private void lose(StoredFile file) {
        if (needed) {
            notes.accept(new Note.Lost(file.name(), finder.givenUp()));
        } else {
            notes.accept(new Note.Unread(file.name()));
            ahead--;
        }
    }
}
