package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GarbageLimitTest {
    @ParameterizedTest
    @CsvSource({"30, 193", "500, 1001"})
    void garbageIsCollectedOnceItOutweighsWhatLasts(long liveMebibytes, long mostMebibytes) {
        AtomicLong used = new AtomicLong(liveMebibytes);
        List<Long> collectedAt = new ArrayList<>();
        GarbageLimit limit =
                new GarbageLimit(() -> used.get() << 20, () -> collectedAt.add(used.getAndSet(liveMebibytes)));

        for (int step = 0; step < 5_000; step++) {
            used.incrementAndGet();
            limit.review();
        }

        assertThat(collectedAt.subList(1, collectedAt.size())).containsOnly(mostMebibytes);
    }
}
