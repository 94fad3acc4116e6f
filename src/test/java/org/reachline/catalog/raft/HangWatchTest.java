package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.raft.HangWatch.Progress;

class HangWatchTest {
    private final CompletableFuture<Boolean> probe = new CompletableFuture<>();
    private final HangWatch watch =
            new HangWatch(Duration.ofSeconds(30), still -> still.toSeconds() >= 30, () -> probe, 0);

    @Test
    void aLongReplayIsNoHang() {
        assertThat(IntStream.range(0, 600)).allMatch(second -> isAlive(new Progress(99, 99, 99, second / 20), second));
    }

    @Test
    void aLeaderThatWaitsForItsFollowersIsNotHung() {
        probe.complete(true);
        assertThat(IntStream.range(0, 600)).allMatch(second -> isAlive(new Progress(9, 9, 8, 8), second));
    }

    @Test
    void aPauseOfTheProcessIsNoHang() {
        assertThat(IntStream.of(0, 1, 600, 601)).allMatch(second -> isAlive(new Progress(9, 8, 8, 8), second));
    }

    @Test
    void anEntryThatIsNeverAppliedIsAHangUntilItIs() {
        probe.complete(true);
        assertThat(IntStream.range(0, 60).filter(second -> isAlive(new Progress(9, 9, 9, 8), second)))
                .hasSize(30);
        assertThat(isAlive(new Progress(9, 9, 9, 9), 60)).isTrue();
    }

    private boolean isAlive(Progress progress, int second) {
        try {
            watch.requireAlive(progress, Duration.ofSeconds(second).toNanos());
            return true;
        } catch (IOException hung) {
            return false;
        }
    }
}
