package org.reachline.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.task.MemoryAccount;
import org.reachline.task.MemoryPool;

class KeyTableTest {
    /** A table that arrives in many pieces is reserved for each of them. */
    @ParameterizedTest
    @CsvSource({"1000, 10", "1000, 50", "1000, 85", "100000, 10", "100000, 50", "100000, 85"})
    void reservedKeysAreAddedWithoutGrowingAgain(int keys, int percentOfMemoryHeld) {
        MemoryAccount memory = new MemoryAccount(new MemoryPool(100 << 20));
        memory.take((long) percentOfMemoryHeld << 20);
        KeyTable table = new KeyTable(2, 0x9E3779B97F4A7C15L, memory);
        table.reserve(keys);
        int[] reserved = table.cells;
        for (int key = 0; key < keys; key++) {
            table.reserve(keys);
            int[] words = {key, 0};
            table.add(table.find(words, 0), words, 0, 1);
            assertThat(table.cells).isSameAs(reserved);
        }
    }
}
