package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.CopyTargets;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Seat;
import org.reachline.explore.message.Status;
import org.reachline.explore.message.StoredFile;
import org.reachline.store.Cbor;
import org.reachline.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves and finds a run's checkpoints. A manifest is written once all its files are durable, and committed once it is
 * durable itself. Used by the coordinator's thread.
 */
final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

    private final Session session;
    private final Actor coordinator;
    private final CheckpointLog log;
    private final Deque<Pointer> usable;
    private final Deque<Pointer> committed;
    private final Map<Pointer, List<StoredFile>> filesOf = new HashMap<>();
    private final Set<String> lost = new HashSet<>();
    private @Nullable Draft draft;
    private boolean committing;
    private int lastNumber;

    /** A checkpoint whose files are on their way, and the lists of those that each owner has saved so far. */
    private record Draft(int number, Manifest manifest, List<Seat> owners, List<List<StoredFile>> parts) {}

    Checkpoints(Session session, Actor coordinator, CheckpointLog log) {
        this.session = session;
        this.coordinator = coordinator;
        this.log = log;
        usable = new ArrayDeque<>(Pointer.readAll(log.entries()));
        committed = new ArrayDeque<>(usable);
    }

    /** Whether a checkpoint is begun, and neither committed nor given up. */
    boolean busy() {
        return draft != null || committing;
    }

    /** The workers that were to save a checkpoint are gone. */
    void abandonDraft() {
        draft = null;
    }

    /** Gives the newest checkpoint that is not known to be damaged, or the empty one. */
    void findNewest(Consumer<Manifest> then) {
        abandonDraft();
        Pointer pointer = usable.peek();
        if (pointer == null) {
            then.accept(Manifest.empty(session.space().chooseEncoding()));
            return;
        }
        Runnable tryOlder = () -> {
            LOG.warn("checkpoint {} is damaged or lost", pointer.file());
            usable.remove(pointer);
            findNewest(then);
        };
        coordinator.await(
                session.files()
                        .read(pointer.file(), pointer.holders())
                        .thenApply(bytes -> Cbor.read(bytes, Manifest.class)),
                manifest -> {
                    filesOf.put(pointer, manifest.files());
                    if (manifest.files().stream().anyMatch(file -> lost.contains(file.name()))) {
                        tryOlder.run();
                    } else {
                        then.accept(manifest);
                    }
                },
                _ -> tryOlder.run());
    }

    /** Begins a checkpoint of some owners' files, and returns its number. The manifest has all else. */
    int begin(Manifest manifest, List<Seat> owners) {
        checkState(!busy(), "a checkpoint is under way");
        draft = new Draft(++lastNumber, manifest, owners, new ArrayList<>());
        return lastNumber;
    }

    /** Takes note of the files that workers have saved, or found to be lost. */
    void record(Status status) {
        for (Note note : status.notes()) {
            if (note instanceof Note.Lost(String file)) {
                lost.add(file);
            } else if (note instanceof Note.NotSaved(int number, String cause) && isDraft(number)) {
                LOG.warn("a checkpoint was not saved: {}", cause);
                draft = null;
            } else if (note instanceof Note.Saved saved) {
                add(saved);
            }
        }
    }

    private boolean isDraft(int number) {
        return draft != null && draft.number() == number;
    }

    private void add(Note.Saved saved) {
        Draft current = draft;
        if (current == null || current.number() != saved.checkpoint()) {
            delete(saved.snapshot());
            return;
        }
        current.parts()
                .add(Stream.concat(saved.log().stream(), saved.snapshot().stream())
                        .toList());
        if (current.parts().size() == current.owners().size()) {
            draft = null;
            write(current);
        }
    }

    private void write(Draft whole) {
        committing = true;
        Manifest manifest = whole.manifest()
                .withFiles(whole.parts().stream().flatMap(List::stream).toList());
        String name = "manifest-" + session.attempt() + "-" + whole.number();
        RunFiles files = session.files();
        List<Peer> targets = CopyTargets.of(
                session.environment().self(), whole.owners(), session.plan().spares());
        CompletableFuture<Pointer> saved = files.write(name, Cbor.write(manifest))
                .thenCompose(_ -> files.secure(name, targets))
                .thenApply(holders -> new Pointer(Pointer.VERSION, name, holders));
        coordinator.await(saved, pointer -> commit(pointer, manifest), this::giveUp);
    }

    private void commit(Pointer pointer, Manifest manifest) {
        coordinator.await(
                log.commit(Cbor.write(pointer)),
                _ -> {
                    LOG.debug("committed {}", pointer.file());
                    committing = false;
                    filesOf.put(pointer, manifest.files());
                    usable.push(pointer);
                    committed.push(pointer);
                    while (committed.size() > CheckpointLog.KEPT) {
                        Pointer old = committed.removeLast();
                        usable.remove(old);
                        session.files().delete(old.file(), old.holders());
                        Set<StoredFile> unused = new LinkedHashSet<>(filesOf.getOrDefault(old, List.of()));
                        filesOf.remove(old);
                        filesOf.values().forEach(kept -> kept.forEach(unused::remove));
                        delete(unused);
                    }
                },
                this::giveUp);
    }

    private void delete(Collection<StoredFile> files) {
        files.forEach(file -> session.files().delete(file.name(), file.holders()));
    }

    private void giveUp(Throwable cause) {
        LOG.warn("a checkpoint was not saved: {}", cause.toString());
        committing = false;
    }
}
