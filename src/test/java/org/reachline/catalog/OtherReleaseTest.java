package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.transport.Credentials;
import org.reachline.transport.NettyTransport;
import org.reachline.transport.Peer;

class OtherReleaseTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "reachline/0\n0123456789abcdef"})
    void aRecoveryDoesNotTakeItsNodesForLost(String greeting) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                NettyTransport transport = NettyTransport.forCaller(Credentials.generate())) {
            Thread.ofPlatform().daemon().start(() -> refuse(server, greeting));
            Peer member = new Peer("a", server.getInetAddress().getHostAddress(), server.getLocalPort(), "machine");

            assertThatThrownBy(() -> new CatalogAdmin(transport, List.of(member)).recover(List.of(), false))
                    .hasMessageContainingAll("[a]", "another release")
                    .hasMessageNotContaining("--start-empty");
        }
    }

    private static void refuse(ServerSocket server, String greeting) {
        try (Socket link = server.accept()) {
            link.getOutputStream().write(greeting.getBytes(UTF_8));
            link.shutdownOutput();
            var _ = link.getInputStream().readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
