package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ThreadTimesTest {
    private static final Path FIRST = Path.of("1");
    private static final Path SECOND = Path.of("2");

    @Test
    void threadsThatWaitForEachOtherTakeNothingOffTheShare() {
        Map<Path, ThreadTimes> after = Map.of(FIRST, new ThreadTimes(50, 50), SECOND, new ThreadTimes(50, 50));
        assertThat(ThreadTimes.share(Map.of(), after, 1)).isEqualTo(1);
    }

    @Test
    void timeThatOtherProcessesTakeDoes() {
        Map<Path, ThreadTimes> before = Map.of(FIRST, new ThreadTimes(1_000, 0));
        Map<Path, ThreadTimes> after = Map.of(FIRST, new ThreadTimes(1_020, 80), SECOND, new ThreadTimes(20, 80));
        assertThat(ThreadTimes.share(before, after, 2)).isEqualTo(0.2);
    }

    @Test
    void aSystemThatCountsNothingShowsAFullShare() {
        assertThat(ThreadTimes.share(Map.of(), Map.of(), 4)).isEqualTo(1);
    }
}
