package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DepthBucketsTest {
    @Test
    void theLowestDepthComesFirst() {
        DepthBuckets<Queue<Integer>> buckets = new DepthBuckets<>(ArrayDeque::new, Queue::isEmpty, _ -> {});
        Queue<Integer> expected = new PriorityQueue<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 10_000; step++) {
            assertThat(buckets.isEmpty()).isEqualTo(expected.isEmpty());
            if (expected.isEmpty() || random.nextBoolean()) {
                int depth = random.nextInt(20);
                buckets.at(depth).add(depth);
                expected.add(depth);
            } else {
                assertThat(buckets.at(buckets.lowestDepth()).remove()).isEqualTo(expected.remove());
            }
        }
    }
}
