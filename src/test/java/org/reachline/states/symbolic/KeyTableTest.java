package org.reachline.states.symbolic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.symbolic.marking.PackedWords;

class KeyTableTest {
    @ParameterizedTest
    @CsvSource({"2, 300", "2, 49000", "5, 12000"})
    void aSplitLeavesEachKeyInTheTableOfItsSide(int words, int keys) {
        KeyTable table = new KeyTable(words, 0x9E3779B97F4A7C15L, new MemoryAccount(new MemoryPool(100 << 20)));
        int[] all = new SplittableRandom(keys).ints((long) keys * words).toArray();
        for (int at = 0; at < all.length; at += words) {
            table.add(table.find(all, at), all, at, at + 1);
        }

        assertThat(table.split(hash -> hash % 16 == 0)).isNull();
        KeyTable odd = requireNonNull(table.split(hash -> hash % 2 != 0));

        assertThat(table.size() + odd.size()).isEqualTo(keys);
        for (int at = 0; at < all.length; at += words) {
            boolean left = PackedWords.hash(all, at, words) % 2 != 0;
            assertThat(odd.value(odd.find(all, at))).isEqualTo(left ? at + 1 : 0);
            assertThat(table.value(table.find(all, at))).isEqualTo(left ? 0 : at + 1);
        }
    }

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

    /** The pieces of a checkpoint each name their own size, which may be less than what has arrived before them. */
    @ParameterizedTest
    @CsvSource({"5, 90", "7, 90", "9, 90", "7, 50", "7, 10"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void reservingForFewerKeysThanItHoldsLosesNone(int tenthsReserved, int percentOfMemoryHeld) {
        MemoryAccount memory = new MemoryAccount(new MemoryPool(100 << 20));
        memory.take((long) percentOfMemoryHeld << 20);
        KeyTable table = new KeyTable(2, 0x9E3779B97F4A7C15L, memory);
        int keys = 10_000;
        for (int key = 0; key < keys; key++) {
            table.reserve(key * tenthsReserved / 10);
            int[] words = {key, 0};
            table.add(table.find(words, 0), words, 0, key + 1);
        }
        for (int key = 0; key < keys; key++) {
            assertThat(table.value(table.find(new int[] {key, 0}, 0))).isEqualTo(key + 1);
        }
    }
}
