package org.reachline.explore.untimed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.untimed.table.StateWidths;

/**
 * Finds, from samples of pending states, how few of their lowest bits share them out evenly. The fewer, the more
 * successors stay with their owner. Immutable.
 */
final class BitSelection {
    // How many equally likely values the bits should have.
    private static final int CLASSES_PER_OWNER = 400;
    private static final int SPARE_CLASSES = 8_000;

    /** The present bits are kept until they have this many times too few values. */
    private static final int TOLERANCE = 8;

    private final StateWidths shape;
    private final long[] states;

    /** There is at least one sample. */
    BitSelection(List<Sample> samples) {
        ByteBuffer header = ByteBuffer.wrap(samples.getFirst().content());
        shape = new StateWidths(header.getInt(), header.getInt());
        LongStream.Builder all = LongStream.builder();
        for (Sample sample : samples) {
            for (ByteBuffer in = ByteBuffer.wrap(sample.content()).position(header.position()); in.hasRemaining(); ) {
                all.add(in.getLong());
            }
        }
        states = all.build().toArray();
    }

    static Sample sample(StateWidths shape, long work, long[] states) {
        ByteBuffer content = ByteBuffer.allocate(2 * Integer.BYTES + states.length * Long.BYTES);
        content.putInt(shape.stateBits())
                .putInt(shape.hintBits())
                .asLongBuffer()
                .put(states);
        return new Sample(work, content.array());
    }

    /** Shards are so many, and so even, that a sample would show only its own noise as their shares. */
    Division divide(int owners, byte[] currentFunction) {

        int classes = SPARE_CLASSES + CLASSES_PER_OWNER * owners;
        int current = LowBitsHash.bitsOf(shape, currentFunction);
        int fewest = fewestBitsFor(classes);
        boolean keep = currentFunction.length == 0
                ? fewest == current
                : fewest <= current || agreement(current) * classes <= TOLERANCE;
        return Division.even(keep ? currentFunction : LowBitsHash.function(fewest));
    }

    private int fewestBitsFor(int classes) {
        int low = 1;
        int high = shape.stateBits();
        while (low < high) {
            int middle = (low + high) / 2;
            if (agreement(middle) * classes <= 1) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Estimates the chance that two states agree in their lowest bits. A sample that is too small gives a high one. */
    private double agreement(int bits) {
        LowBitsHash hash = new LowBitsHash(shape, bits);
        int count = states.length / shape.words();
        long[] hashes = new long[count];
        Arrays.setAll(hashes, index -> hash.hash(states, index * shape.words()));
        Arrays.sort(hashes);
        long pairs = 1;
        for (int index = 1, run = 0; index < count; index++) {
            run = hashes[index] == hashes[index - 1] ? run + 1 : 0;
            pairs += run;
        }
        return 2.0 * pairs / Math.max(1, (long) count * (count - 1));
    }
}
