package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

class KeptWorkTest {
    private final MemoryPool pool = new MemoryPool(8 << 20);
    private final KeptWork kept = new KeptWork(new MemoryAccount(pool));
    private int worked;

    private List<Integer> get(int key) {
        return kept.get(
                key,
                () -> {
                    worked++;
                    return Collections.nCopies(1_000, key);
                },
                value -> value);
    }

    @Test
    void itPaysForWhatItKeepsAndForgetsTheOldestBeyondItsShare() {
        IntStream.range(0, 500).forEach(this::get);

        assertThat(pool.usedBytes()).isBetween(1L << 19, 1L << 20);
        assertThat(get(499)).containsOnly(499);
        assertThat(worked).isEqualTo(500);
        assertThat(get(0)).containsOnly(0);
        assertThat(worked).isEqualTo(501);
    }

    @Test
    void itDoesNotKeepWhatItCannotPayFor() {
        pool.reserve(pool.limitBytes());

        assertThat(get(1)).isEqualTo(get(1));
        assertThat(worked).isEqualTo(2);
        assertThat(pool.usedBytes()).isEqualTo(pool.limitBytes());
    }

    @Test
    void anInterruptionReachesTheCallerAndIsNotKept() {
        assertThatThrownBy(() -> kept.get(
                        1,
                        () -> {
                            throw new CancellationException();
                        },
                        value -> value))
                .isInstanceOf(CancellationException.class);

        assertThat(get(1)).containsOnly(1);
    }
}
