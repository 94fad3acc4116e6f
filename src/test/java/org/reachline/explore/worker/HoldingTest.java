package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.group.Ownership;
import org.reachline.explore.message.Layout;
import org.reachline.explore.table.Shape;
import org.reachline.task.MemoryPool;

/** The simulations are too short for a second change of weights, with which states return to a former owner. */
class HoldingTest {
    private static final Shape SHAPE = new Shape(16, 0);
    private static final int OWNERS = 4;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Set<Long> logged = new HashSet<>();

    @Test
    void everyStateIsNewOnceAndCountedOnceThroughManyChangesOfWeights() {
        Ownership first = new Ownership(SHAPE, randomLayout(), 1);
        List<Holding> holdings = Stream.generate(() -> new Holding(SHAPE, new MemoryPool(1 << 24), first, 0))
                .limit(OWNERS)
                .toList();
        for (int round = 0; round < 20; round++) {
            explore(holdings);
            reweigh(holdings);
            assertThat(holdings.stream().mapToLong(Holding::states).sum()).isEqualTo(logged.size());
        }
        holdings.forEach(Holding::close);
    }

    private void explore(List<Holding> holdings) {
        for (int count = 0; count < 3_000; count++) {
            long[] state = {random.nextLong(1L << SHAPE.stateBits())};
            int expected = logged.add(state[0]) ? 1 : 0;
            Holding owner = holdings.get(holdings.getFirst().ownership().ownerOf(state, 0));
            assertThat(owner.keepNew(state, 1)).isEqualTo(expected);
        }
    }

    private void reweigh(List<Holding> holdings) {
        Layout layout = randomLayout();
        Ownership next = new Ownership(SHAPE, layout, 1);
        holdings.forEach(holding -> holding.reweigh(next));
        Sorter sorter = new Sorter(SHAPE, layout, next);
        long[] log = logged.stream().mapToLong(Long::longValue).toArray();
        holdings.getFirst().sortLacking(log, 0, log.length, sorter);
        for (int owner = 0; owner < OWNERS; owner++) {
            int count = sorter.take(owner);
            holdings.get(owner).restore(sorter.statesOf(owner), count);
        }
    }

    private Layout randomLayout() {
        return new Layout(1, SHAPE.stateBits(), random.ints(OWNERS, 1, 10).toArray(), true);
    }
}
