package org.reachline.states.encoding.structure;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.model.Transition;

class BoundsTest {
    @Test
    void idlePlacesTakeMemoryInProportionToTheirNumber() {
        int places = 200_000;
        int[] declared = new int[places];
        declared[0] = 3;
        Flow flow = new Flow(declared, List.of(moving(0, 1, 2), moving(1, 2, 1)));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();

        long[] bounds = Bounds.of(flow);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(5_000L * places);
        assertThat(Arrays.copyOf(bounds, 4)).containsExactly(3, 6, 6, 0);
    }

    static Flow.Arcs moving(int from, int to, int tokens) {
        return new Flow.Arcs(
                List.of(new Transition.Take(from, 1, 0, Transition.Take.INFINITY)),
                List.of(new Transition.Put(to, tokens)));
    }
}
