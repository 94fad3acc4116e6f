package org.reachline.explore.log;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredSegment;
import org.reachline.explore.table.Shape;
import org.reachline.store.Checksum;
import org.reachline.task.NoVerdictException;
import org.reachline.transport.Peer;

/** Moves one worker's segments between memory, its disk and other nodes. Used by that worker's thread. */
final class SegmentFiles {
    private static final int MAX_WRITES = 4;
    private static final int MAX_SECURING = 4;
    private static final int MAX_SPARE_ARRAYS = 2;
    // A segment's writer holds all of its segments, and about three other nodes share the copies.
    private static final int SOURCE_TURNS = 4;
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Session session;
    private final Actor worker;
    private final Shape shape;
    private final Consumer<Note> notes;
    private final Deque<KeptSegment> toSecure = new ArrayDeque<>();
    private final List<Peer> copyTargets;
    // Segments live just long enough to be copied by the garbage collector, so their arrays are used again.
    private final Deque<long[]> spareArrays = new ArrayDeque<>();
    private int writes;
    private int securing;
    private long nextSecureNanos;

    SegmentFiles(Session session, Actor worker, Shape shape, Consumer<Note> notes) {
        this.session = session;
        this.worker = worker;
        this.shape = shape;
        this.notes = notes;
        copyTargets = new ArrayList<>(
                session.group().copyTargets(session.environment().self()));
        nextSecureNanos = session.environment().nanoTime();
    }

    /** Whether the disk is so far behind that no more states should be taken in. */
    boolean congested() {
        return writes >= MAX_WRITES;
    }

    /** Returns an array that holds a full segment. */
    long[] takeArray() {
        return spareArrays.isEmpty() ? new long[fullWords()] : spareArrays.pop();
    }

    private int fullWords() {
        return Math.max(shape.words(), session.environment().limits().segmentWords());
    }

    /** Drops a segment's content if no cursor needs it and it can be read again. */
    void evictIfIdle(KeptSegment segment) {
        if (segment.content != null && segment.pins == 0 && segment.inFiles()) {
            if (segment.content.states().length >= fullWords() && spareArrays.size() < MAX_SPARE_ARRAYS) {
                spareArrays.push(segment.content.states());
            }
            segment.content = null;
        }
    }

    void write(KeptSegment segment) {
        writes++;
        byte[] bytes = requireNonNull(segment.content).toBytes();
        segment.checksum = Checksum.of(bytes);
        worker.await(
                session.files().write(segment.fileName(), bytes),
                _ -> {
                    writes--;
                    segment.written = true;
                    evictIfIdle(segment);
                },
                this::fail);
    }

    /** Starts reading a segment, unless it is in memory or on its way. */
    void load(KeptSegment segment) {
        if (segment.content == null && !segment.loading) {
            segment.loading = true;
            worker.await(
                    read(segment),
                    bytes -> {
                        segment.loading = false;
                        segment.content = Segment.fromBytes(shape, bytes, takeArray());
                        evictIfIdle(segment);
                    },
                    _ -> notes.accept(new Note.Lost(segment.number)));
        }
    }

    /** Holders that were up come first, and take turns, so that a run that moves is not read from one node alone. */
    private List<Peer> sourcesOf(KeptSegment segment) {
        List<Peer> sources = new ArrayList<>(session.group().peers(segment.holders));
        Collections.rotate(sources, segment.number % SOURCE_TURNS == 0 ? 0 : 1);
        sources.sort(Comparator.comparing(peer -> !session.group().wasUp(peer.name())));
        return sources;
    }

    private CompletableFuture<byte[]> read(KeptSegment segment) {
        return session.files().read(segment.fileName(), sourcesOf(segment)).thenApply(bytes -> {
            checkState(Checksum.of(bytes) == segment.checksum, "%s holds other states", segment.fileName());
            return bytes;
        });
    }

    /** Queues a sealed segment to be made durable. */
    void secure(KeptSegment segment) {
        toSecure.add(segment);
    }

    /** Secures the queued segments a few at a time, each as soon as it is written. */
    void advance() {
        while (securing < MAX_SECURING
                && !toSecure.isEmpty()
                && toSecure.element().inFiles()
                && session.environment().nanoTime() - nextSecureNanos >= 0) {
            securing++;
            KeptSegment segment = toSecure.remove();
            if (segment.written) {
                copy(segment);
            } else {
                writeHereAndCopy(segment);
            }
        }
    }

    private void writeHereAndCopy(KeptSegment segment) {
        worker.await(
                read(segment),
                bytes -> worker.await(
                        session.files().write(segment.fileName(), bytes),
                        _ -> {
                            segment.written = true;
                            copy(segment);
                        },
                        this::fail),
                _ -> notes.accept(new Note.Lost(segment.number)));
    }

    private void copy(KeptSegment segment) {
        // Copies go to several nodes in turn, so that several share the work of a lost one.
        Collections.rotate(copyTargets, 1);
        worker.await(
                session.files().secure(segment.fileName(), List.copyOf(copyTargets)),
                holders -> {
                    securing--;
                    segment.holders = holders.stream().map(Peer::name).toList();
                    notes.accept(new Note.Secured(new StoredSegment(
                            segment.number, segment.attempt, segment.count, segment.checksum, segment.holders)));
                },
                error -> {
                    if (error instanceof NoVerdictException) {
                        fail(error);
                    } else if (error instanceof UncheckedIOException) {
                        notes.accept(new Note.Lost(segment.number));
                    } else {
                        securing--;
                        toSecure.add(segment);
                        nextSecureNanos = session.environment().nanoTime() + RETRY_NANOS;
                    }
                });
    }

    private void fail(Throwable cause) {
        worker.post(Message.Failure.of(cause));
    }
}
