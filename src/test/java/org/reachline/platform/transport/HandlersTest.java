package org.reachline.platform.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A message that overflows its handler's stack must not reach the thread of the links, whose death ends the process. */
class HandlersTest {
    private static final byte[] DEEP = {1};
    private static final byte[] FLAT = {0};

    private final Handlers handlers = new Handlers();

    @Test
    void aMessageThatOverflowsTheStackIsDroppedAndTheNextIsHeard() {
        List<byte[]> heard = new ArrayList<>();
        handlers.listen(Topic.EXPLORE, payload -> heard.add(read(payload)));

        handlers.deliver(Topic.EXPLORE, DEEP, _ -> {});
        handlers.deliver(Topic.EXPLORE, FLAT, _ -> {});

        assertThat(heard).containsExactly(FLAT);
    }

    @Test
    void aRequestThatOverflowsTheStackFailsAlone() {
        handlers.serve(Topic.STORE, request -> CompletableFuture.completedFuture(read(request)));

        assertThatThrownBy(handlers.answer(Topic.STORE, DEEP)::join).hasCauseInstanceOf(StackOverflowError.class);
        assertThat(handlers.answer(Topic.STORE, FLAT).join()).isEqualTo(FLAT);
    }

    private static byte[] read(byte[] payload) {
        if (payload[0] > 0) {
            throw new StackOverflowError("injected");
        }
        return payload;
    }
}
