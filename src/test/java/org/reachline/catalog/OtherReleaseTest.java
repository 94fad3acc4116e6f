package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.Group;
import org.reachline.testing.MemoryNetwork;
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

    /** The earlier command took the members for dead, started empty on a node of its release, and rewrote the file. */
    @Test
    @ExpectedToFail(
            value = "it looks like any recovery from before the upgrade",
            withExceptions = AssertionFailedError.class)
    void anEmptyCatalogThatAnEarlierReleaseStartedBesideTheMembersSupersedesNothing(@TempDir Path root)
            throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            List<Peer> rewritten = List.of(MemoryNetwork.peer("d"));
            CatalogFolder folder = new CatalogFolder(group.folder("d"));
            folder.seed(TestGroup.roster(new Group(1_000_000, rewritten)), folder.emptyTable());
            CopyFiles.keepOnlyTheMembers(group, "d");

            for (String name : List.of("d", "a", "b", "c")) {
                group.start(name, rewritten);
            }

            assertThat(group.get("job")).isEqualTo("kept");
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
