package org.reachline.platform.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ThreadStarterTest {
    private final OutOfMemoryError lack = new OutOfMemoryError("unable to create native thread");
    private final AtomicBoolean lacking = new AtomicBoolean(true);
    private final CompletableFuture<Void> started = new CompletableFuture<>();

    @Test
    void theCallerGoesOnAndTheThreadStartsLate() {
        ThreadStarter.patiently(this::start);
        assertThat(started).isNotDone();

        lacking.set(false);
        assertThat(started).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void aLastingLackIsNotWaitedOutInSilence() {
        assertThatThrownBy(() -> ThreadStarter.repeat(this::start, Duration.ZERO))
                .isSameAs(lack);
    }

    private void start() {
        if (lacking.get()) {
            throw lack;
        }
        started.complete(null);
    }
}
