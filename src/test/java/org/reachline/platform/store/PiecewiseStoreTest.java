package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PiecewiseStoreTest {
    private static final int PIECE_BYTES = 10;
    private static final byte[] KEY = {1, 2, 3};

    private final Map<ByteBuffer, byte[]> entries = new HashMap<>();
    private final List<Runnable> writes = new ArrayList<>();
    private final Random random = new Random(1);
    private final Store store = new PiecewiseStore(
            new Store() {
                @Override
                public Optional<byte[]> get(byte[] key) {
                    return Optional.ofNullable(entries.get(ByteBuffer.wrap(key)));
                }

                @Override
                public boolean put(byte[] key, byte[] value) {
                    writes.add(() -> entries.put(ByteBuffer.wrap(key), value));
                    return true;
                }
            },
            PIECE_BYTES);

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 10, 11, 30, 35})
    void aValueStaysUntilAllOfTheNextIsWritten(int length) {
        byte[] old = putWhole(length);
        byte[] next = put(length);
        for (Runnable write : writes) {
            assertThat(store.get(KEY).orElseThrow()).isEqualTo(old);
            write.run();
        }

        assertThat(store.get(KEY).orElseThrow()).isEqualTo(next);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aLostPieceIsAMissAndNeverThatOfAnEarlierValue(int lost) {
        putWhole(35);
        put(35);
        writes.remove(lost);
        writes.forEach(Runnable::run);

        assertThat(store.get(KEY)).isEmpty();
    }

    private byte[] putWhole(int length) {
        byte[] value = put(length);
        writes.forEach(Runnable::run);
        writes.clear();
        return value;
    }

    private byte[] put(int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        store.put(KEY, value);
        return value;
    }

    @Test
    void storingAValueAgainMendsItForAReaderWithTheEarlierHead() {
        byte[] value = put(35);
        writes.removeFirst();
        writes.forEach(Runnable::run);
        writes.clear();

        store.put(KEY, value);
        writes.removeLast();
        writes.forEach(Runnable::run);

        assertThat(store.get(KEY)).contains(value);
    }

    @Test
    void aValueWhosePieceIsRefusedReplacesNothing(@TempDir Path folder) {
        Store small = new PiecewiseStore(new FolderStore(folder, 1 << 20), 1 << 20);
        small.put(KEY, KEY);

        small.put(KEY, new byte[1 << 20]);

        assertThat(small.get(KEY)).contains(KEY);
    }
}
