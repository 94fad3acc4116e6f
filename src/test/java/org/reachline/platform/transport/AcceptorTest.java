package org.reachline.platform.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class AcceptorTest {
    private static final Credentials CREDENTIALS = Credentials.generate();

    @Test
    void aConnectionThatMovesToAnotherLaneGetsNoNewTimeForItsHandshake() {
        EmbeddedChannel connection = new EmbeddedChannel();
        accept(connection, Link.HANDSHAKE_TICKS - 2);
        while (connection.pipeline().first() != null) {
            connection.pipeline().removeFirst();
        }

        Acceptor lane = accept(connection, 2);
        assertThat(connection.isOpen()).isTrue();
        lane.links().forEach(Link::tick);
        assertThat(connection.isOpen()).isFalse();
    }

    private static Acceptor accept(EmbeddedChannel connection, int ticks) {
        Acceptor lane = new Acceptor(
                "a", CREDENTIALS, new LinkEncryption(CREDENTIALS, _ -> true), new Handlers(), (_, _) -> {});
        lane.accept(connection);
        for (int tick = 0; tick < ticks; tick++) {
            lane.links().forEach(Link::tick);
        }
        return lane;
    }
}
