package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.group.StillNode;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Note;
import org.reachline.explore.table.Shape;

class BalancerTest {
    private static final int OWNERS = 4;
    private static final long VISITED = 40_000_000;
    private static final long WIDEST = 1_000_000;
    private static final long NOW_NANOS = 2_000_000_000;

    private final Balancer balancer =
            new Balancer(StillNode.firstOf(OWNERS, OWNERS), new Shape(40, 0), Manifest.empty(new byte[0]), true, 1);

    @Test
    void aSlowOwnerIsRelievedWhileTheGraphIsWide() {
        assertThat(reconsider(WIDEST * 9 / 10, 2)).isTrue();
        assertThat(balancer.layout().reweighed()).isTrue();
        assertThat(balancer.layout().shareOf(0))
                .isLessThan(0.6 * balancer.layout().shareOf(1));
    }

    @Test
    void aSlowOwnerIsNotRelievedOnceTheFrontierRunsOut() {
        assertThat(reconsider(WIDEST / 2, 2)).isFalse();
    }

    @Test
    void ownersOfAboutOneSpeedKeepTheirWeights() {
        assertThat(reconsider(WIDEST, 1.1)).isFalse();
    }

    /** All owners were busy all the time, and the first is this many times slower than the others. */
    private boolean reconsider(long frontier, double slowness) {
        balancer.observe(counts(WIDEST), NOW_NANOS);
        long each = VISITED / OWNERS;
        List<Note.Load> loads = IntStream.range(0, OWNERS)
                .mapToObj(owner -> new Note.Load(
                        owner, each, owner == 0 ? (long) (each / slowness) : each, NOW_NANOS, new long[0]))
                .toList();
        return balancer.reconsider(counts(frontier), loads, NOW_NANOS);
    }

    private static Counts counts(long frontier) {
        return new Counts(0, 0, VISITED, frontier, 0, 0, OWNERS * NOW_NANOS, NOW_NANOS, VISITED / OWNERS);
    }
}
