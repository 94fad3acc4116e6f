package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SyncWaitTest {
    private final SyncWait wait = new SyncWait(MemberTuning.DEFAULT);
    private final CompletableFuture<String> call = new CompletableFuture<>();

    @Test
    void aCallFailsIfTheFollowerIsNotAtWorkOnIt() throws IOException {
        wait.await(call, () -> CompletableFuture.completedFuture(false));

        assertThat(call.exceptionNow()).isInstanceOf(TimeoutException.class);
    }

    @Test
    void aCallOutlastsItsUsualTimeWhileTheFollowerAppends() throws IOException {
        Duration sync = RaftLinks.TIMEOUT.plusSeconds(1);
        var _ = call.completeOnTimeout("synced", sync.toMillis(), TimeUnit.MILLISECONDS);

        wait.await(call, () -> CompletableFuture.completedFuture(true));

        assertThat(call).isCompletedWithValue("synced");
    }
}
