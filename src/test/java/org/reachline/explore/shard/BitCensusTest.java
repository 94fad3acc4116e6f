package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BitCensusTest {
    private static final int WORDS = 6;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 7})
    void markingsWithFewOfManyBitsSetAreSharedOutEvenly(int owners) {
        BitCensus census = BitCensus.empty(WORDS * Long.SIZE);
        while (census.markings().size() < census.sampleSize()) {
            census.markings().add(sparseMarking());
        }

        SliceTree tree = census.divide(owners);

        int[] sizes = new int[owners];
        for (int count = 0; count < 1_000 * owners; count++) {
            sizes[tree.ownerOf(sparseMarking(), 0)]++;
        }
        assertThat(Arrays.stream(sizes)).allMatch(size -> size > 600 && size < 2_500);
    }

    private long[] sparseMarking() {
        BitSet bits = new BitSet();
        random.ints(3, 0, WORDS * Long.SIZE).forEach(bits::set);
        return Arrays.copyOf(bits.toLongArray(), WORDS);
    }
}
