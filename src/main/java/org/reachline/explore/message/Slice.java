package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;

/** The states of a log segment from one index up to another. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Slice(long segment, int from, int to) {
    /** The parents of an entry state. */
    public static final Slice ENTRY = new Slice(-1, 0, 0);

    /** The parents of states that are already in a log. */
    public static final Slice RESTORED = new Slice(-2, 0, 0);

    /** Whether another slice starts where this one ends. */
    public boolean leadsTo(Slice next) {
        return segment == next.segment && to == next.from;
    }

    /** Returns a segment's number, which is unique among the attempts that continue each other. */
    public static long segmentOf(int generation, int worker, int sequence) {
        return (long) generation << 48 | (long) worker << 32 | sequence;
    }

    /** Returns the worker that wrote a segment. */
    public static int writerOf(long segment) {
        return (int) (segment >>> 32) & 0xFFFF;
    }
}
