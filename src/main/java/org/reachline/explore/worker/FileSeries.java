package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.FileRange;
import org.reachline.store.Cbor;
import org.reachline.transport.Peer;

/**
 * Numbered files of one worker, each with one batch. They are written in the background, and made durable only when a
 * checkpoint needs them. After a write has failed, no more is written, and no checkpoint can use the series. Used by
 * that worker's thread.
 */
final class FileSeries {
    private static final int MOST_WRITES = 4;

    private final Session session;
    private final Actor worker;
    private final String prefix;
    private final List<FileRange> secured = new ArrayList<>();
    private int begun;
    private int writing;
    private @Nullable Throwable failure;

    FileSeries(Session session, Actor worker, String prefix) {
        this.session = session;
        this.worker = worker;
        this.prefix = prefix;
    }

    int size() {
        return begun;
    }

    /** Whether the worker should wait before it makes another batch. It is woken when a write ends. */
    boolean congested() {
        return writing >= MOST_WRITES;
    }

    boolean writing() {
        return writing > 0;
    }

    void write(Batch batch) {
        if (failure == null) {
            writing++;
            worker.await(session.files().write(prefix + begun++, Cbor.write(batch)), _ -> writing--, cause -> {
                writing--;
                failure = cause;
                deleteUnsecured();
            });
        }
    }

    /**
     * Syncs and copies the first {@code count} files, which are written, one at a time. Then it gives all that are secured,
     * which are more only if a later checkpoint has replaced the caller's.
     */
    void secure(int count, List<Peer> copyTargets, Consumer<List<FileRange>> then, Consumer<Throwable> onFailure) {
        if (failure != null) {
            onFailure.accept(failure);
        } else if (FileRange.countOf(secured) >= count) {
            then.accept(List.copyOf(secured));
        } else {
            int next = FileRange.countOf(secured);
            worker.await(
                    session.files().secure(prefix + next, copyTargets),
                    holders -> {
                        // A checkpoint that was given up may still be securing the same files.
                        if (FileRange.countOf(secured) == next) {
                            FileRange.append(secured, prefix, holders);
                        }
                        secure(count, copyTargets, then, onFailure);
                    },
                    onFailure);
        }
    }

    /** Deletes the files that no checkpoint can have. */
    void deleteUnsecured() {
        for (int number = FileRange.countOf(secured); number < begun; number++) {
            session.files()
                    .delete(prefix + number, List.of(session.environment().self()));
        }
    }
}
