package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.reachline.explore.group.Ownership;
import org.reachline.explore.message.Note;
import org.reachline.explore.table.Shape;

/**
 * Finds, from a sample of states, how few of their lowest bits share them out evenly. The fewer, the more stay home.
 */
final class OwnerBits {
    // Equally likely values of the bits. The sample is of a young graph, so the whole has more.
    private static final int CLASSES_PER_OWNER = 400;
    private static final int SPARE_CLASSES = 8_000;

    private final Shape shape;
    private final long[] sample;

    OwnerBits(Shape shape, List<Note.Load> loads) {
        this.shape = shape;
        sample = loads.stream()
                .flatMapToLong(load -> LongStream.of(load.sample()))
                .toArray();
    }

    /** Returns the fewest bits, from {@code leastBits} on, on which two sampled states agree rarely enough. */
    int fewestFor(int owners, int leastBits) {
        int low = leastBits;
        int high = shape.stateBits();
        while (low < high) {
            int middle = (low + high) / 2;
            if (agreement(middle) * (SPARE_CLASSES + CLASSES_PER_OWNER * owners) <= 1) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Estimates the chance that two states agree in their lowest bits. */
    private double agreement(int bits) {
        long[] masks = Ownership.masks(shape, bits);
        int count = sample.length / shape.words();
        long[] hashes = new long[count];
        for (int index = 0; index < count; index++) {
            hashes[index] = Ownership.hash(masks, sample, index * shape.words());
        }
        Arrays.sort(hashes);
        long pairs = 1;
        for (int index = 1, run = 0; index < count; index++) {
            run = hashes[index] == hashes[index - 1] ? run + 1 : 0;
            pairs += run;
        }
        return 2.0 * pairs / Math.max(1, (long) count * (count - 1));
    }
}
