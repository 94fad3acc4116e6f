package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.table.Shape;

class BatchCodecTest {
    @ParameterizedTest
    @CsvSource({"1,0", "44,4", "64,0", "60,7", "200,8"})
    void decodesWhatItEncoded(int stateBits, int hintBits) {
        Shape shape = new Shape(stateBits, hintBits);
        SplittableRandom random = new SplittableRandom(stateBits);
        try (BatchCodec codec = new BatchCodec(shape)) {
            for (int round = 0; round < 40; round++) {
                int count = 1 + random.nextInt(2000);
                long[] states = random.longs((long) count * shape.words()).toArray();
                for (int last = shape.words() - 1; last < states.length; last += shape.words()) {
                    states[last] >>>= shape.words() * Long.SIZE - stateBits - hintBits;
                }
                long[] decoded = random.longs(states.length).toArray();
                codec.decode(codec.encode(states, count, random.nextBoolean()), count, decoded);
                assertThat(decoded).isEqualTo(states);
            }
        }
    }

    @Test
    void statesThatShareMostBitsTakeFewBytes() {
        long[] states = LongStream.range(0, 1000)
                .map(index -> 0x1234_5678_9ABC_0000L + index)
                .toArray();
        try (BatchCodec codec = new BatchCodec(new Shape(64, 0))) {
            assertThat(codec.encode(states, states.length, true)).hasSizeLessThan(states.length);
        }
    }
}
