package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredSegment;
import org.reachline.store.Cbor;
import org.reachline.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves and finds a run's checkpoints. A manifest is written once all its segments are durable, and committed once it
 * is durable itself. Used by the coordinator's thread.
 */
final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

    private final Session session;
    private final Actor coordinator;
    private final CheckpointLog log;
    private final Deque<Pointer> usable;
    private final Deque<Pointer> committed;
    private final Set<Long> lost = new HashSet<>();
    private final Map<Long, StoredSegment> secured = new LinkedHashMap<>();
    private final Set<Long> unsecured = new HashSet<>();
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private @Nullable Manifest waiting;
    private boolean writing;
    private int written;
    private long cutNanos;

    Checkpoints(Session session, Actor coordinator, CheckpointLog log, List<Pointer> pointers) {
        this.session = session;
        this.coordinator = coordinator;
        this.log = log;
        usable = new ArrayDeque<>(pointers);
        committed = new ArrayDeque<>(pointers);
    }

    /** Whether a checkpoint is cut, and neither committed nor given up. */
    boolean busy() {
        return waiting != null || writing;
    }

    /** Returns the time since the latest checkpoint was cut, or continued from. */
    long sinceCutNanos() {
        return session.environment().nanoTime() - cutNanos;
    }

    /** Notes that the workers are about to be told to cut a checkpoint. */
    void cutting() {
        cutNanos = session.environment().nanoTime();
    }

    /** Gives the newest checkpoint that is not known to be damaged, or nothing. */
    void findNewest(Consumer<Optional<Manifest>> then) {
        Pointer pointer = usable.peek();
        if (pointer == null) {
            then.accept(Optional.empty());
            return;
        }
        Runnable tryOlder = () -> {
            LOG.warn("checkpoint {} is damaged, lost, or of another version", pointer.file());
            usable.remove(pointer);
            findNewest(then);
        };
        coordinator.await(
                session.files()
                        .read(pointer.file(), pointer.holders())
                        .thenApply(bytes -> Cbor.read(bytes, Manifest.class)),
                manifest -> {
                    if (!usable(manifest)) {
                        tryOlder.run();
                    } else {
                        then.accept(Optional.of(manifest));
                    }
                },
                _ -> tryOlder.run());
    }

    private boolean usable(Manifest manifest) {
        try {
            session.graph(manifest.encoding());
        } catch (IllegalArgumentException _) {
            return false;
        }
        return manifest.segments().stream().noneMatch(segment -> lost.contains(segment.number()));
    }

    void markLost(long segment) {
        lost.add(segment);
    }

    /** Makes later checkpoints continue this one. */
    void continueFrom(Manifest manifest) {
        cutNanos = session.environment().nanoTime();
        waiting = null;
        unsecured.clear();
        secured.clear();
        manifest.segments().forEach(segment -> secured.put(segment.number(), segment));
        manifest.peers().forEach(peer -> peers.put(peer.name(), peer));
    }

    /** Starts a checkpoint of the segments so far and those just sealed. The manifest has all else. */
    void begin(Manifest manifest, List<Note.Sealed> sealed) {
        checkState(!busy(), "a checkpoint is under way");
        sealed.forEach(segment -> unsecured.add(segment.segment()));
        waiting = manifest;
        writeIfSecured();
    }

    void secured(StoredSegment segment) {
        secured.put(segment.number(), segment);
        unsecured.remove(segment.number());
        session.group().peers(segment.holders()).forEach(peer -> peers.put(peer.name(), peer));
        writeIfSecured();
    }

    private void writeIfSecured() {
        if (waiting == null || !unsecured.isEmpty()) {
            return;
        }
        Manifest manifest = waiting.withSegments(List.copyOf(secured.values()), List.copyOf(peers.values()));
        waiting = null;
        writing = true;
        String file = "manifest-" + session.attempt() + "-" + written++;
        RunFiles files = session.files();
        List<Peer> targets = session.group().copyTargets(session.environment().self());
        CompletableFuture<Pointer> saved = files.write(file, Cbor.write(manifest))
                .thenCompose(_ -> files.secure(file, targets))
                .thenApply(holders ->
                        new Pointer(Pointer.VERSION, session.group().plan().generation(), file, holders));
        coordinator.await(saved, this::commit, this::giveUp);
    }

    private void commit(Pointer pointer) {
        coordinator.await(
                log.commit(Cbor.write(pointer)),
                _ -> {
                    LOG.debug("committed {}", pointer.file());
                    writing = false;
                    usable.push(pointer);
                    committed.push(pointer);
                    while (committed.size() > CheckpointLog.KEPT) {
                        Pointer old = committed.removeLast();
                        usable.remove(old);
                        session.files().delete(old.file(), old.holders());
                    }
                },
                this::giveUp);
    }

    private void giveUp(Throwable cause) {
        LOG.warn("a checkpoint was not saved: {}", cause.toString());
        writing = false;
    }
}
