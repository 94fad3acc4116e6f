package org.reachline.explore.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Slice;

/** Reads through a worker's segments in order, loading a little ahead. Used by that worker's thread. */
public final class Cursor {
    private static final int SEGMENTS_IN_MEMORY = 2;

    private final SegmentFiles files;
    private final Deque<Stretch> ahead = new ArrayDeque<>();
    private long remaining;

    Cursor(SegmentFiles files) {
        this.files = files;
    }

    /** Returns how many states are still to be read. */
    public long remaining() {
        return remaining;
    }

    /** Queues a segment's states from one index up to another. */
    void add(KeptSegment segment, int from, int to) {
        remaining += to - from;
        Stretch last = ahead.peekLast();
        if (last != null && last.segment.number == segment.number) {
            last.to = to;
        } else if (from < to) {
            ahead.add(new Stretch(segment, from, to));
            pinAhead();
        }
    }

    /** Returns the next states to read, or null if there are none or they are still being loaded. */
    public @Nullable Loaded peek() {
        Stretch first = ahead.peek();
        Segment content = first == null ? null : first.segment.content;
        return first == null || content == null
                ? null
                : new Loaded(new Slice(first.segment.number, first.from, first.to), content);
    }

    /** Moves past the states before this index in the segment that {@link #peek} gave. */
    public void advanceTo(int index) {
        Stretch first = ahead.element();
        remaining -= index - first.from;
        first.from = index;
        if (first.from == first.to) {
            unpin(ahead.remove());
            pinAhead();
        }
    }

    /** Forgets all that is queued. */
    void clear() {
        ahead.forEach(this::unpin);
        ahead.clear();
        remaining = 0;
    }

    List<Note.Unexpanded> unread() {
        return ahead.stream()
                .map(stretch -> new Note.Unexpanded(stretch.segment.number, stretch.from))
                .toList();
    }

    private void pinAhead() {
        Iterator<Stretch> stretches = ahead.iterator();
        for (int index = 0; index < SEGMENTS_IN_MEMORY && stretches.hasNext(); index++) {
            Stretch stretch = stretches.next();
            if (!stretch.pinned) {
                stretch.pinned = true;
                stretch.segment.pins++;
                files.load(stretch.segment);
            }
        }
    }

    private void unpin(Stretch stretch) {
        if (stretch.pinned) {
            stretch.segment.pins--;
            files.evictIfIdle(stretch.segment);
        }
    }

    /** A slice, and the segment that holds it. */
    public record Loaded(Slice slice, Segment content) {}

    private static final class Stretch {
        private final KeptSegment segment;
        private int from;
        private int to;
        private boolean pinned;

        Stretch(KeptSegment segment, int from, int to) {
            this.segment = segment;
            this.from = from;
            this.to = to;
        }
    }
}
