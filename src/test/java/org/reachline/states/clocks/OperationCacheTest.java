package org.reachline.states.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

class OperationCacheTest {
    private static final int RESULTS = 200_000;

    @Test
    void aCacheThatOneOperationOverrunsGrowsUntilItIsClearedToItsSize() {
        MemoryAccount memory = new MemoryAccount(new MemoryPool(256 << 20));
        OperationCache cache = new OperationCache(memory);
        long firstBytes = memory.heldBytes();

        assertThat(resultsKeptBy(cache)).isGreaterThan(10_000);

        cache.clear(CacheSize.FIRST_BITS);
        assertThat(memory.heldBytes()).isEqualTo(firstBytes);
    }

    @Test
    void itStaysSmallWhereMemoryIsShort() {
        assertThat(resultsKeptBy(new OperationCache(new MemoryAccount(new MemoryPool(64 << 10)))))
                .isLessThanOrEqualTo(1 << CacheSize.FIRST_BITS);
    }

    /** Adds many results, and returns how many of them it then has. */
    private static long resultsKeptBy(OperationCache cache) {
        for (int set = 1; set <= RESULTS; set++) {
            long key = OperationCache.key(set, 7);
            cache.put(cache.slot(key), key, -set);
        }
        return IntStream.rangeClosed(1, RESULTS)
                .filter(set -> {
                    long key = OperationCache.key(set, 7);
                    return cache.holds(cache.slot(key), key) && cache.value(cache.slot(key)) == -set;
                })
                .count();
    }
}
