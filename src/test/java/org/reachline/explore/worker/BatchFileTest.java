package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchFileTest {
    @ParameterizedTest
    @CsvSource({"0, 2, false", "100, 2, false", "100000, 2, true", "100000, 200, false"})
    void aBatchComesBackWholeAndIsCompressedOnlyIfThatPays(int length, int byteValues, boolean compressed) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] buffer = new byte[length + 50];
        for (int index = 0; index < buffer.length; index++) {
            buffer[index] = (byte) random.nextInt(byteValues);
        }

        byte[] content = BatchFile.of(ByteBuffer.wrap(buffer, 0, length), true);

        assertThat(BatchFile.batchIn(content).orElseThrow()).isEqualTo(Arrays.copyOf(buffer, length));
        assertThat(content.length < length).isEqualTo(compressed);
    }

    @Test
    void otherContentHoldsNoBatch() {
        byte[] garbled = BatchFile.of(ByteBuffer.allocate(100_000), true);
        garbled[0]++;

        assertThat(BatchFile.batchIn(garbled)).isEmpty();
        assertThat(BatchFile.batchIn(new byte[2])).isEmpty();
        assertThat(BatchFile.batchIn(new byte[100])).isEmpty();
    }
}
