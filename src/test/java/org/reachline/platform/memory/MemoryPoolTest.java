package org.reachline.platform.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.platform.failure.NoVerdictException;

class MemoryPoolTest {
    private static final long MIB = 1 << 20;

    private final FakeHeap heap = new FakeHeap();
    private final MemoryPool pool = new MemoryPool(2400 * MIB, heap);

    private static final class FakeHeap implements Heap {
        long liveBytes = 100 * MIB;
        long garbageBytes;
        long leastBytes;
        long machineBytes = Long.MAX_VALUE;
        int shrinkings;
        int tidyings;

        @Override
        public long largestBytes() {
            return 3000 * MIB;
        }

        @Override
        public long takenBytes() {
            return Math.max(leastBytes, liveBytes + garbageBytes);
        }

        @Override
        public long leastBytes() {
            return leastBytes;
        }

        @Override
        public long machineBytes() {
            return machineBytes;
        }

        @Override
        public void shrink() {
            shrinkings++;
            garbageBytes = 0;
        }

        @Override
        public void tidy() {
            tidyings++;
        }
    }

    @Test
    void theHeapAndTheTablesOffItShareOneLimit() {
        pool.reserve(1400 * MIB);
        pool.reserveOffHeap(1000 * MIB);
        assertThatThrownBy(() -> pool.reserve(1)).hasMessage("out of memory: the limit of 2400 MiB is reached");
        assertThatThrownBy(() -> pool.reserveOffHeap(1)).isInstanceOf(NoVerdictException.class);
        pool.releaseOffHeap(1000 * MIB);
        pool.reserve(1000 * MIB);
        assertThat(pool.usedBytes()).isEqualTo(2400 * MIB);
    }

    @Test
    void garbageIsGivenBackOnlyWhenTablesOffTheHeapNeedItsRoom() {
        heap.garbageBytes = 1800 * MIB;
        pool.reserveOffHeap(800 * MIB);
        assertThat(heap.garbageBytes).isPositive();
        pool.reserveOffHeap(800 * MIB);
        assertThat(heap.garbageBytes).isZero();
    }

    @Test
    void whatElseLivesOnTheHeapLeavesLessForTablesOffIt() {
        heap.liveBytes = 2000 * MIB;
        assertThatThrownBy(() -> pool.reserveOffHeap(1200 * MIB)).hasMessageContaining("2784 MiB are in use");
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void aHeapOfFixedSizeLeavesTheWholeLimitToTablesOffIt() {
        heap.leastBytes = heap.largestBytes();

        pool.reserveOffHeap(2399 * MIB);
        pool.reserve(MIB);

        assertThat(pool.usedBytes()).isEqualTo(2400 * MIB);
        assertThat(heap.shrinkings).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5000, 1500", "3100, 384"})
    void tablesBesideAFixedHeapDoNotOverfillTheMachine(long machineMiB, long grantedMiB) {
        heap.leastBytes = heap.largestBytes();
        heap.machineBytes = machineMiB * MIB;

        pool.reserveOffHeap(grantedMiB * MIB);

        assertThatThrownBy(() -> pool.reserveOffHeap(MIB)).isInstanceOf(NoVerdictException.class);
    }

    @Test
    void droppedTablesDoNotMakeASmallPoolsProcessLarge() {
        MemoryPool small = new MemoryPool(100 * MIB, heap);
        for (int table = 0; table < 100; table++) {
            small.reserve(50 * MIB);
            small.release(50 * MIB);
            heap.garbageBytes += 50 * MIB;
            assertThat(heap.takenBytes()).isLessThan(700 * MIB);
        }
    }

    @Test
    void aPoolThatFillsItsHeapNeverShrinksItForDroppedTables() {
        MemoryPool snug = new MemoryPool(2300 * MIB, heap);
        heap.garbageBytes = 2900 * MIB;
        for (int table = 0; table < 10; table++) {
            snug.reserve(1000 * MIB);
            snug.release(1000 * MIB);
        }
        assertThat(heap.garbageBytes).isPositive();
    }

    @Test
    void theHeapIsTidiedOnlyWhileNoEngineHoldsAnything() {
        pool.reserve(MIB);
        pool.reserve(MIB);
        pool.release(MIB);
        pool.reserve(MIB);
        assertThat(heap.tidyings).isEqualTo(1);
        pool.release(2 * MIB);
        pool.reserve(MIB);
        assertThat(heap.tidyings).isEqualTo(2);
    }

    @Test
    void aPoolLargerThanTheHeapNeverFillsIt() {
        MemoryPool large = new MemoryPool(8000 * MIB, heap);
        assertThatThrownBy(() -> large.reserve(2500 * MIB)).hasMessageContaining("heap has room for only 2444 MiB");
        large.reserveOffHeap(7000 * MIB);
        assertThat(large.usedBytes()).isEqualTo(7000 * MIB);
    }
}
