package org.reachline.platform.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PausedWorkTest {
    @Test
    void pausedWorkGoesOnOnceTheTimeIsUp() {
        CompletableFuture<Void> pause = Interruption.pauseAll(Duration.ofMillis(50));

        Interruption.run(() -> false, Interruption::poll);

        assertThat(pause).isDone();
    }

    @Test
    void aThreadThatDoesNoSuchWorkIsNotPaused() {
        CompletableFuture<Void> pause = Interruption.pauseAll(Duration.ofSeconds(30));

        Interruption.poll();

        assertThat(pause.complete(null)).as("the pause still lasts").isTrue();
    }
}
