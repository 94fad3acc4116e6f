package org.reachline.explore.worker;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.FileFinder;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.ReaderPatience;

/** Gives an owner what it has logged since a checkpoint, so that it can remove those states, and then deletes that part of the log. Used by that owner's thread. */
final class RollbackReader implements StateReader {
    private final OwnerLog log;
    private final CheckpointReader reader;

    /** The fault may have left writes under way. */
    private boolean written;

    private boolean allRead = true;
    private boolean finished;

    RollbackReader(
            SearchSession session,
            Actor worker,
            OwnerLog log,
            CheckpointId checkpoint,
            Consumer<byte[]> forget,
            Consumer<Note> notes) {
        this.log = log;
        Consumer<Note> unread = note -> {
            allRead = false;
            notes.accept(note);
        };
        FileFinder finder = new FileFinder(session, worker, new ReaderPatience(0, List.of(), Map.of()), List.of());
        reader = new CheckpointReader(forget, false, finder, log.beginRollback(checkpoint), unread);
        worker.await(log.written(), _ -> written = true, _ -> {
            unread.accept(new Note.Unread("the log"));
            written = true;
        });
    }

    @Override
    public boolean finished() {
        return finished;
    }

    @Override
    public boolean advance() {
        boolean any = written && reader.advance();
        if (written && reader.finished()) {
            finished = true;
            log.endRollback(allRead);
        }
        return any;
    }
}
