package org.reachline.states.encoding.structure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PlaceConcurrencyTest {
    private static final int BUFFERS = 200;

    @Test
    void aLineWhoseTransitionsAreNumberedAgainstTheFlowNeedsFewSweeps() {
        // Buffer n is free in place 2n, and full in place 2n + 1.
        int[] declared =
                IntStream.range(0, 2 * BUFFERS).map(place -> 1 - place % 2).toArray();
        List<List<PlaceEffect>> transitions = new ArrayList<>();
        for (int buffer = BUFFERS - 1; buffer > 0; buffer--) {
            transitions.add(List.of(take(2 * buffer - 1), put(2 * buffer - 2), take(2 * buffer), put(2 * buffer + 1)));
        }
        transitions.add(List.of(take(0), put(1)));
        AtomicLong spent = new AtomicLong();

        PlaceConcurrency relation = new PlaceConcurrency(declared, transitions, work -> spent.addAndGet(work));

        assertThat(spent).hasValueLessThan(100L * BUFFERS);
        for (int place = 0; place < declared.length; place++) {
            BitSet ofOtherBuffers = new BitSet();
            ofOtherBuffers.set(0, declared.length);
            ofOtherBuffers.clear(place / 2 * 2, place / 2 * 2 + 2);
            assertThat(relation.with(place)).isEqualTo(ofOtherBuffers);
        }
    }

    private static PlaceEffect take(int place) {
        return new PlaceEffect(place, 1, Long.MAX_VALUE, -1);
    }

    private static PlaceEffect put(int place) {
        return new PlaceEffect(place, 0, Long.MAX_VALUE, 1);
    }
}
