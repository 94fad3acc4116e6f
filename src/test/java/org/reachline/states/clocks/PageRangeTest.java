package org.reachline.states.clocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

final class PageRangeTest {
    @Test
    void theTwoPagesOfACollectionTakeLittleOfASmallMemory() {
        assertThat(bytesOfTwoPages(1 << 20)).isLessThanOrEqualTo(256 << 10);
    }

    @Test
    void pagesAreWholeWhereThereIsRoom() {
        assertThat(bytesOfTwoPages(64 << 20)).isEqualTo(2L * NodeStore.PAGE_WORDS * Long.BYTES);
    }

    private static long bytesOfTwoPages(long limitBytes) {
        try (MemoryAccount memory = new MemoryAccount(new MemoryPool(limitBytes))) {
            PageRange range = new PageRange(NodeStore.FIRST_OLD, NodeStore.FIRST_YOUNG, memory);
            var _ = range.open(1, NodeStore.PAGE_WORDS, 0);
            var _ = range.open(1, NodeStore.PAGE_WORDS, 0);
            return memory.heldBytes();
        }
    }
}
