package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

final class OrderTrialTest {
    /** Counting one path of such a diagram lasts for more than one poll. */
    @Test
    void aTrialOfWideLevelsIsCountedOnce() {
        String buffers = IntStream.range(0, 8)
                .mapToObj(
                        "place a%1$d = 32000, b%1$d transition f%1$d : a%1$d -> b%1$d transition g%1$d : b%1$d -> a%1$d\n"
                                ::formatted)
                .collect(Collectors.joining());
        Task task = Task.of(Models.parse("module N { " + buffers + "} configuration C { instance n : N }"));
        AtomicInteger deepest = new AtomicInteger();

        Composition composition = new Composer(Store.NONE, new MemoryPool(1 << 30))
                .compose(task, _ -> deepest.accumulateAndGet(depthOfCounts(), Math::max));

        assertThat(composition.outcome().shares().getFirst().states())
                .isEqualTo(BigInteger.valueOf(32_001).pow(8));
        assertThat(deepest).hasValue(1);
    }

    private static int depthOfCounts() {
        return StackWalker.getInstance()
                .walk(frames ->
                        (int) frames.filter(frame -> frame.getMethodName().equals("statesFound"))
                                .count());
    }
}
