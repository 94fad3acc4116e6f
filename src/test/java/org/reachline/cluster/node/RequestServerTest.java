package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RequestServerTest {
    @Test
    void whatFollowsASlowWriteIsDoneThoughItsRequestHasTimedOut() {
        CompletableFuture<Void> write = new CompletableFuture<>();
        AtomicBoolean admitted = new AtomicBoolean();

        assertThatThrownBy(
                        RequestServer.within(RequestServer.TIME_LIMIT, write.thenRun(() -> admitted.set(true)))::join)
                .hasCauseInstanceOf(TimeoutException.class);
        write.complete(null);

        assertThat(admitted).isTrue();
    }

    @Test
    void theEndOfALeadIsToldInPlainWords() {
        Response response =
                Response.ofFailure(new IOException("org.apache.ratis.protocol.exceptions.NotLeaderException"));

        assertThatThrownBy(() -> response.value(String.class)).hasMessage("the leader has just lost its lead");
    }
}
