package org.reachline.explore.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.reachline.explore.message.Slice;
import org.reachline.explore.table.Shape;
import org.reachline.explore.table.StateBytes;

/**
 * A stretch of a log: states, and for each run of them the slice that holds their parents. It only grows, so a reader
 * may keep {@link #states()} while more is appended. One thread uses it at a time.
 */
public final class Segment {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int RUN_BYTES = Long.BYTES + 3 * Integer.BYTES;

    private final Shape shape;
    private final List<Run> runs = new ArrayList<>();
    private long[] states;
    private int count;

    /** Makes an empty segment, in an array that it may outgrow. */
    Segment(Shape shape, long[] states) {
        this.shape = shape;
        this.states = states;
    }

    public long[] states() {
        return states;
    }

    public int count() {
        return count;
    }

    int runCount() {
        return runs.size();
    }

    void append(long[] source, int first, int added, Slice parents) {
        int words = shape.words();
        if ((count + added) * words > states.length) {
            states = Arrays.copyOf(states, Integer.highestOneBit(2 * (count + added) * words - 1));
        }
        System.arraycopy(source, first * words, states, count * words, added * words);
        runs.add(new Run(count, parents));
        count += added;
    }

    /** Returns a slice that holds a parent of the state of this index. */
    public Slice parentsOf(int index) {
        int found = Collections.binarySearch(runs, new Run(index, Slice.ENTRY), Comparator.comparingInt(Run::first));
        return runs.get(found >= 0 ? found : -found - 2).parents();
    }

    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(
                HEADER_BYTES + runs.size() * RUN_BYTES + count * shape.bytes() + StateBytes.PADDING_BYTES);
        bytes.putInt(count).putInt(runs.size());
        for (Run run : runs) {
            bytes.putInt(run.first())
                    .putLong(run.parents().segment())
                    .putInt(run.parents().from())
                    .putInt(run.parents().to());
        }
        StateBytes.write(shape, states, count, bytes.array(), bytes.position());
        return bytes.array();
    }

    static Segment fromBytes(Shape shape, byte[] stored, long[] room) {
        ByteBuffer bytes = ByteBuffer.wrap(stored);
        int count = bytes.getInt();
        Segment segment = new Segment(shape, room);
        segment.count = count;
        for (int runs = bytes.getInt(); runs > 0; runs--) {
            segment.runs.add(new Run(bytes.getInt(), new Slice(bytes.getLong(), bytes.getInt(), bytes.getInt())));
        }
        StateBytes.read(shape, stored, bytes.position(), count, segment.states);
        return segment;
    }

    private record Run(int first, Slice parents) {}
}
