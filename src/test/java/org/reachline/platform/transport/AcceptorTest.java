package org.reachline.platform.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void oneLinkTooManyClosesTheOldestThatHasNotProvedTheSecret() {
        EmbeddedChannel proven = new EmbeddedChannel();
        Acceptor lane = accept(proven, 0);
        proven.pipeline().fireUserEventTriggered(Handshake.Event.PROVEN);
        List<EmbeddedChannel> strangers =
                Stream.generate(EmbeddedChannel::new).limit(Acceptor.MAX_LINKS).toList();

        strangers.forEach(lane::accept);

        assertThat(proven.isOpen()).isTrue();
        assertThat(strangers.getFirst().isOpen()).isFalse();
        assertThat(strangers.subList(1, strangers.size())).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void aProvenLinkOutlastsTheTimeForAHandshakeButIsNotKeptForEver() {
        EmbeddedChannel connection = new EmbeddedChannel();
        Acceptor lane = accept(connection, 0);
        connection.pipeline().fireUserEventTriggered(Handshake.Event.PROVEN);

        for (int tick = 0; tick <= 2 * Link.IDLE_TICKS; tick++) {
            assertThat(connection.isOpen()).isTrue();
            lane.links().forEach(Link::tick);
        }

        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void twoClustersShareNoCredentials() {
        Credentials other = Credentials.generate();

        assertThat(other.secret()).isNotEqualTo(CREDENTIALS.secret());
        assertThat(other.privateKey()).isNotEqualTo(CREDENTIALS.privateKey());
    }

    @ParameterizedTest
    @CsvSource({"TLSv1.3, true", "TLSv1.2, false"})
    void aLinkTakesOnlyTls13(String protocol, boolean taken) throws SSLException {
        EmbeddedChannel connection = new EmbeddedChannel();
        accept(connection, 0);
        EmbeddedChannel dialer = new EmbeddedChannel(
                SslContextBuilder.forClient().protocols(protocol).build().newHandler(connection.alloc()));

        connection.writeInbound(dialer.<Object>readOutbound());

        assertThat(connection.isOpen()).isEqualTo(taken);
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
