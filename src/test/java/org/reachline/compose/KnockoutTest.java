package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnockoutTest {
    private static final long WORK = 1_000_000;
    private static final List<Integer> CHALLENGERS =
            IntStream.range(1, 20).boxed().toList();

    @Test
    void picksTheFastestLayoutWithinItsWork() {
        AtomicLong spent = new AtomicLong();
        int winner = Knockout.winner(0, CHALLENGERS, WORK, (layout, work) -> {
            spent.addAndGet(work);
            return work * (20 - Math.abs(layout - 13));
        });
        assertThat(winner).isEqualTo(13);
        assertThat(spent.get()).isLessThanOrEqualTo(WORK);
    }

    @Test
    void keepsTheFavouriteAgainstASmallLead() {
        assertThat(Knockout.winner(0, CHALLENGERS, WORK, (layout, work) -> work * (20 + layout)))
                .isZero();
    }

    @Test
    void prefersALayoutThatLastsToOneThatOnlyStartsFast() {
        Knockout.Trial trial = (layout, work) -> layout == 1 ? WORK / 10 : layout == 2 ? 3 * work : work / 2;
        assertThat(Knockout.winner(0, CHALLENGERS, WORK, trial)).isEqualTo(2);
    }
}
