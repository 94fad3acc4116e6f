package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LendingTest {
    private final Lending lending = new Lending(3, 0);

    @Test
    void onlyAnOwnerWithAFarSmallerBacklogHelpsAndOnlyUntilItIsFull() {
        lending.hear(1, 300);
        lending.hear(2, 0);
        assertThat(helpers()).containsExactly(2, 2);
        assertThat(helpers()).isEmpty();
        lending.hear(1, 100);
        assertThat(helpers()).containsExactly(1);
    }

    private List<Integer> helpers() {
        return IntStream.range(0, 100)
                .map(_ -> lending.helperFor(1000, 50))
                .filter(helper -> helper != Lending.NOBODY)
                .boxed()
                .toList();
    }
}
