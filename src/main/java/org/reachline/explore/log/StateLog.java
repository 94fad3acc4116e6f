package org.reachline.explore.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Slice;
import org.reachline.explore.message.StoredSegment;
import org.reachline.explore.table.Shape;

/**
 * The segments that one worker keeps: those it wrote, and those it adopted from a checkpoint. Every state of a run is
 * in exactly one log, once. Only a few segments are in memory at a time. Used by that worker's thread.
 */
public final class StateLog {
    // Bounds the memory of a segment's runs where batches are tiny.
    private static final int WORDS_PER_RUN = 8;

    private final Session session;
    private final Shape shape;
    private final Consumer<Note> notes;
    private final LongSupplier segmentNumbers;
    private final SegmentFiles files;
    private final int segmentStates;
    private final int segmentRuns;
    private final Map<Long, KeptSegment> segments = new LinkedHashMap<>();
    private final List<KeptSegment> sealedSinceCut = new ArrayList<>();
    private final Cursor frontier;
    private final Cursor unrestored;
    private @Nullable KeptSegment open;

    public StateLog(Session session, Actor worker, Shape shape, LongSupplier segmentNumbers, Consumer<Note> notes) {
        this.session = session;
        this.shape = shape;
        this.notes = notes;
        this.segmentNumbers = segmentNumbers;
        int segmentWords = session.environment().limits().segmentWords();
        segmentStates = Math.max(1, segmentWords / shape.words());
        segmentRuns = Math.ceilDiv(segmentWords, WORDS_PER_RUN);
        files = new SegmentFiles(session, worker, shape, notes);
        frontier = new Cursor(files);
        unrestored = new Cursor(files);
    }

    /** Returns the states to expand, oldest first. */
    public Cursor frontier() {
        return frontier;
    }

    /** Returns the states that the visited sets of the current layout still lack. */
    public Cursor unrestored() {
        return unrestored;
    }

    /** Returns a cursor of the caller's own, for {@link #seek}. */
    public Cursor newCursor() {
        return new Cursor(files);
    }

    /** Points a cursor at a slice of a kept segment. */
    public void seek(Cursor cursor, Slice slice) {
        KeptSegment segment = requireNonNull(segments.get(slice.segment()));
        segment.pins++;
        cursor.clear();
        cursor.add(segment, slice.from(), slice.to());
        segment.pins--;
    }

    public boolean keeps(long segment) {
        return segments.containsKey(segment);
    }

    public boolean congested() {
        return files.congested();
    }

    public void adopt(StoredSegment stored, int expanded) {
        KeptSegment segment = new KeptSegment(stored.number(), stored.attempt());
        segment.count = stored.count();
        segment.checksum = stored.checksum();
        segment.holders = stored.holders();
        segments.put(segment.number, segment);
        frontier.add(segment, expanded, segment.count);
        if (!stored.holders().stream().allMatch(session.group()::wasUp)) {
            // One of its copies may be gone, so the next checkpoint makes new ones.
            sealedSinceCut.add(segment);
        }
    }

    /** Queues every state for restoring. */
    public void rewind() {
        unrestored.clear();
        segments.values().forEach(segment -> unrestored.add(segment, 0, segment.count));
    }

    /** Logs new states, and queues them for expansion. */
    public void append(long[] states, int count, Slice parents) {
        for (int first = 0; first < count; ) {
            KeptSegment segment = openSegment();
            Segment content = requireNonNull(segment.content);
            int added = Math.min(count - first, segmentStates - segment.count);
            content.append(states, first, added, parents);
            frontier.add(segment, segment.count, content.count());
            segment.count = content.count();
            first += added;
            if (segment.count == segmentStates || content.runCount() == segmentRuns) {
                seal();
            }
        }
    }

    private KeptSegment openSegment() {
        if (open == null) {
            open = new KeptSegment(segmentNumbers.getAsLong(), session.attempt());
            open.content = new Segment(shape, segments.isEmpty() ? new long[0] : files.takeArray());
            segments.put(open.number, open);
        }
        return open;
    }

    private void seal() {
        if (open != null) {
            files.write(open);
            sealedSinceCut.add(open);
            open = null;
        }
    }

    /** Notes this log's part of a checkpoint, and starts making it durable. */
    public void cut() {
        seal();
        for (KeptSegment segment : sealedSinceCut) {
            notes.accept(new Note.Sealed(segment.number));
            files.secure(segment);
        }
        sealedSinceCut.clear();
        frontier.unread().forEach(notes);
    }

    /** Carries on with making segments durable. */
    public void advance() {
        files.advance();
    }

    /** Returns up to this many states, evenly spaced over the largest segment in memory. */
    public long[] sample(int wanted) {
        Segment source = segments.values().stream()
                .map(segment -> segment.content)
                .filter(Objects::nonNull)
                .max(Comparator.comparingInt(Segment::count))
                .orElseGet(() -> new Segment(shape, new long[0]));
        int words = shape.words();
        int count = Math.min(wanted, source.count());
        long[] sample = new long[count * words];
        for (int index = 0; index < count; index++) {
            System.arraycopy(
                    source.states(),
                    (int) ((long) index * source.count() / count) * words,
                    sample,
                    index * words,
                    words);
        }
        return sample;
    }
}
