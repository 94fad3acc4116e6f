package org.reachline.platform.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.testing.ReservedPorts;

@Timeout(60)
class NettyTransportTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final Duration PATIENCE = Duration.ofSeconds(50);
    private static final byte[] HELLO = "a greeting in plain text".getBytes(UTF_8);

    private final List<NettyTransport> started = new ArrayList<>();

    @AfterEach
    void stop() {
        started.forEach(NettyTransport::close);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesOfAllSizesArriveWholeAndInOrder(boolean tls) throws Exception {
        Transport sender = start(peer("a"), CREDENTIALS, tls);
        Transport receiver = start(peer("b"), CREDENTIALS, tls);
        BlockingQueue<byte[]> arrived = new LinkedBlockingQueue<>();
        receiver.listen(Topic.EXPLORE, arrived::add);
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> messages = new ArrayList<>();
        for (int i = 0; i <= 500; i++) {
            byte[] message = new byte[i == 500 ? Transport.MAX_PAYLOAD_BYTES : random.nextInt(1 << random.nextInt(18))];
            random.nextBytes(message);
            messages.add(message);
        }
        var sends = messages.stream()
                .map(message -> sender.send(receiver.self(), Topic.EXPLORE, message))
                .toList();
        sends.forEach(CompletableFuture::join);
        for (byte[] message : messages) {
            assertThat(Arrays.mismatch(arrived.take(), message)).isEqualTo(-1);
        }
    }

    @Test
    void eachCallGetsItsOwnReplyAlsoFromItself() throws Exception {
        Transport caller = start("a");
        for (Transport server : List.of(caller, start("b"))) {
            var replies = IntStream.range(0, 1000)
                    .mapToObj(i -> caller.call(server.self(), Topic.STORE, Ints.toByteArray(i), PATIENCE))
                    .toList();
            assertThat(replies.stream().map(reply -> Ints.fromByteArray(reply.join())))
                    .isEqualTo(IntStream.range(0, 1000).boxed().toList());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAnswerReachesASenderThatCannotBeDialed(boolean tls) throws Exception {
        Peer listening = peer("a");
        Peer hidden = peer("a");
        NettyTransport sender = new NettyTransport(
                hidden, new InetSocketAddress(listening.host(), listening.port()), CREDENTIALS, _ -> !tls);
        started.add(sender);
        NettyTransport receiver = start(peer("b"), CREDENTIALS, tls);
        receiver.converse(Topic.SCHEDULE, (payload, wayBack) -> wayBack.accept(payload));
        BlockingQueue<byte[]> answers = new LinkedBlockingQueue<>();
        sender.listen(Topic.SCHEDULE, answers::add);
        for (Peer to : List.of(receiver.self(), hidden)) {
            sender.send(to, Topic.SCHEDULE, HELLO).join();
            assertThat(answers.take()).isEqualTo(HELLO);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "CATALOG, SCHEDULE, false",
        "CATALOG, SCHEDULE, true",
        "SCHEDULE, CATALOG, false",
        "SCHEDULE, CATALOG, true"
    })
    void aTopicWithALaneTalksWhileAllOtherTrafficStandsStill(Topic topic, Topic otherLane, boolean tls)
            throws Exception {
        Transport caller = start(peer("a"), CREDENTIALS, tls);
        Transport server = start(peer("b"), CREDENTIALS, tls);
        server.serve(topic, CompletableFuture::completedFuture);
        caller.call(server.self(), topic, HELLO, PATIENCE).join();
        CountDownLatch stuck = new CountDownLatch(4);
        CountDownLatch release = new CountDownLatch(1);
        try {
            for (Transport end : List.of(caller, server)) {
                for (Topic other : List.of(otherLane, Topic.EXPLORE)) {
                    end.listen(other, _ -> {
                        stuck.countDown();
                        Uninterruptibles.awaitUninterruptibly(release);
                    });
                    var _ = end.send(end.self(), other, HELLO);
                }
            }
            assertThat(stuck.await(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)).isTrue();
            assertThat(caller.call(server.self(), topic, HELLO, PATIENCE))
                    .succeedsWithin(PATIENCE)
                    .isEqualTo(HELLO);
        } finally {
            release.countDown();
        }
    }

    @Test
    void aFailingServiceFailsOnlyItsCall() throws Exception {
        Transport caller = start("a");
        Transport server = start("b");
        server.serve(Topic.STORE, request -> completedFuture(Ints.toByteArray(Ints.fromByteArray(request))));
        assertThatThrownBy(() -> echo(caller, server.self(), new byte[0])).hasMessageContaining("array too small");
        assertThat(echo(caller, server.self(), new byte[4])).hasSize(4);
    }

    @Test
    void anUnansweredCallTimesOut() throws Exception {
        Transport server = start("b");
        server.serve(Topic.STORE, _ -> new CompletableFuture<>());
        assertThatThrownBy(start("a").call(server.self(), Topic.STORE, HELLO, Duration.ofMillis(50))::join)
                .hasCauseInstanceOf(TimeoutException.class);
    }

    @Test
    void callsFailWhenTheLinkBreaksAndWorkAgainAfterARestart() throws Exception {
        Transport caller = start("a");
        NettyTransport server = start("b");
        CountDownLatch asked = new CountDownLatch(1);
        server.serve(Topic.STORE, _ -> {
            asked.countDown();
            return new CompletableFuture<>();
        });
        var reply = caller.call(server.self(), Topic.STORE, HELLO, Duration.ofDays(1));
        asked.await();
        server.close();
        assertThatThrownBy(reply::join).hasCauseInstanceOf(IOException.class);
        assertThatThrownBy(() -> echo(caller, server.self(), HELLO)).hasMessageContaining("refused");
        start(server.self(), CREDENTIALS, false);
        assertThat(echo(caller, server.self(), HELLO)).isEqualTo(HELLO);
    }

    @Test
    void anotherSecretIsRefused() throws Exception {
        Credentials other = new Credentials("another secret", CREDENTIALS.certificate(), CREDENTIALS.privateKey());
        Transport stranger = start(peer("a"), other, false);
        Peer server = start("b").self();
        assertThatThrownBy(() -> echo(stranger, server, HELLO)).hasMessageContaining("another secret");
    }

    @Test
    void anotherCertificateIsRefused() throws Exception {
        Credentials fresh = Credentials.generate();
        Credentials other = new Credentials(CREDENTIALS.secret(), fresh.certificate(), fresh.privateKey());
        Peer impostor = start(peer("b"), other, true).self();
        Transport caller = start(peer("a"), CREDENTIALS, true);
        assertThatThrownBy(() -> echo(caller, impostor, HELLO)).hasMessageContaining("another cluster");
    }

    @Test
    void aLinkThatReachesAnotherNodeFails() throws Exception {
        Transport caller = start("a");
        Peer actual = start("b").self();
        Peer meant = new Peer("c", actual.host(), actual.port(), actual.machine());
        assertThatThrownBy(() -> echo(caller, meant, HELLO)).hasMessageContaining("another node than c");
    }

    @Test
    void aPlainLinkIsRefusedWhereTlsIsDue() throws Exception {
        Transport caller = start("a");
        Peer server = start(peer("b"), CREDENTIALS, true).self();
        assertThatThrownBy(() -> echo(caller, server, HELLO)).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void anOversizedMessageIsRefused() throws Exception {
        Transport sender = start("a");
        assertThatThrownBy(sender.send(sender.self(), Topic.STORE, new byte[Transport.MAX_PAYLOAD_BYTES + 1])::join)
                .hasMessageContaining("too large");
    }

    @Test
    void aStuckPeerFillsOnlyItsOwnQueue() throws Exception {
        Transport sender = start("a");
        Transport stuck = start("b");
        CountDownLatch release = new CountDownLatch(1);
        stuck.listen(Topic.STORE, _ -> Uninterruptibles.awaitUninterruptibly(release));
        try {
            byte[] megabyte = new byte[1 << 20];
            var sends = Stream.generate(() -> sender.send(stuck.self(), Topic.STORE, megabyte))
                    .limit(200)
                    .toList();
            assertThatThrownBy(sends.getLast()::join).hasMessageContaining("is full");
            assertThat(echo(sender, start("c").self(), HELLO)).isEqualTo(HELLO);
        } finally {
            release.countDown();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSecretNeverCrossesALinkAndTlsHidesTheMessages(boolean tls) throws Exception {
        try (Tap tap = new Tap(start(peer("b"), CREDENTIALS, tls).self())) {
            assertThat(echo(start(peer("a"), CREDENTIALS, tls), tap.peer(), HELLO))
                    .isEqualTo(HELLO);
            assertThat(Bytes.indexOf(tap.recorded(), CREDENTIALS.secret().getBytes(UTF_8)))
                    .isNegative();
            assertThat(Bytes.indexOf(tap.recorded(), HELLO) < 0).isEqualTo(tls);
        }
    }

    @Test
    void neitherARecordedLinkNorNoiseReachesAHandler() throws Exception {
        Transport caller = start("a");
        Transport server = start("b");
        BlockingQueue<byte[]> served = new LinkedBlockingQueue<>();
        server.serve(Topic.STORE, request -> {
            served.add(request);
            return completedFuture(request);
        });
        try (Tap tap = new Tap(server.self())) {
            echo(caller, tap.peer(), HELLO);
            byte[] noise = new byte[1000];
            new SplittableRandom(1).nextBytes(noise);
            for (byte[] bytes : List.of(tap.recorded(), noise, Bytes.concat(new byte[] {0x16}, noise))) {
                try (Socket socket =
                        new Socket(server.self().host(), server.self().port())) {
                    socket.getOutputStream().write(bytes);
                    assertThat(Bytes.indexOf(socket.getInputStream().readAllBytes(), HELLO))
                            .isNegative();
                }
            }
            echo(caller, tap.peer(), HELLO);
            assertThat(served).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ff020000000000000000",
                "00ff0000000000000000",
                "00020000000004000001",
                "000200000000ffffffff",
                "02020000000000000000"
            })
    void aMalformedFrameClosesOnlyItsLink(String header) throws Exception {
        Transport caller = start("a");
        Transport server = start("b");
        CompletableFuture<Void> asked = new CompletableFuture<>();
        server.serve(Topic.SEGMENTS, _ -> {
            asked.complete(null);
            return new CompletableFuture<>();
        });
        try (Tap tap = new Tap(server.self())) {
            var open = caller.call(tap.peer(), Topic.SEGMENTS, HELLO, PATIENCE);
            asked.join();
            tap.slipIn(HexFormat.of().parseHex(header));
            assertThatThrownBy(open::join).hasCauseInstanceOf(IOException.class);
            assertThat(echo(caller, tap.peer(), HELLO)).isEqualTo(HELLO);
        }
    }

    @Test
    void aSilentLinkIsGivenUpButASlowServiceIsNot() throws Exception {
        Transport caller = start("a");
        Transport server = start("b");
        CompletableFuture<byte[]> slowReply = new CompletableFuture<>();
        server.serve(Topic.SCHEDULE, _ -> slowReply);
        server.serve(Topic.CATALOG, CompletableFuture::completedFuture);
        var slow = caller.call(server.self(), Topic.SCHEDULE, HELLO, PATIENCE);
        try (Tap tap = new Tap(server.self())) {
            caller.call(tap.peer(), Topic.CATALOG, HELLO, PATIENCE).join();
            tap.setSilent(true);
            assertThatThrownBy(caller.call(tap.peer(), Topic.CATALOG, HELLO, PATIENCE)::join)
                    .hasMessageContaining("no answer");
            tap.setSilent(false);
            assertThat(caller.call(tap.peer(), Topic.CATALOG, HELLO, PATIENCE).join())
                    .isEqualTo(HELLO);
        }
        slowReply.complete(HELLO);
        assertThat(slow.join()).isEqualTo(HELLO);
    }

    private static byte[] echo(Transport caller, Peer server, byte[] request) {
        return caller.call(server, Topic.STORE, request, PATIENCE).join();
    }

    private static Peer peer(String name) {
        return new Peer(name, "localhost", ReservedPorts.take(1), name);
    }

    private NettyTransport start(String name) throws IOException {
        return start(peer(name), CREDENTIALS, false);
    }

    private NettyTransport start(Peer peer, Credentials credentials, boolean tls) throws IOException {
        NettyTransport transport =
                new NettyTransport(peer, new InetSocketAddress(peer.host(), peer.port()), credentials, _ -> !tls);
        started.add(transport);
        transport.serve(Topic.STORE, CompletableFuture::completedFuture);
        return transport;
    }
}
