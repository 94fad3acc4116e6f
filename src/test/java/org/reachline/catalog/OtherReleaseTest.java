package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.ReservedPorts;

class OtherReleaseTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"", "reachline/0\n0123456789abcdef"})
    void aRecoveryDoesNotTakeItsNodesForLost(String greeting) throws IOException {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                NettyTransport transport = NettyTransport.forCaller(Credentials.generate())) {
            Thread.ofPlatform().daemon().start(() -> refuse(server, greeting));
            Peer member = new Peer("a", server.getInetAddress().getHostAddress(), server.getLocalPort(), "machine");

            assertThatThrownBy(() ->
                            new CatalogAdmin(transport, TestGroup.listing(List.of(member))).recover(List.of(), false))
                    .hasMessageContainingAll("[a]", "another release")
                    .hasMessageNotContaining("--start-empty");
        }
    }

    /** A node of another release waits for the greeting, and then hangs up. */
    @Test
    void norDoesItGoOnWithoutThemWhereOneMemberIsUpgraded() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> recoverBeside(server, false, ""))
                    .hasMessageContainingAll("[b]", "another release", "--gone");
        }
    }

    @Test
    void aProxyWhoseNodeIsGoneIsNoNodeOfAnotherRelease() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            assertThat(recoverBeside(server, true, "").members())
                    .extracting(Peer::name)
                    .containsExactly("a");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.0 400 Bad Request\r\n\r\n", "-ERR\r\n"})
    void anotherProgramAtALostMembersAddressDoesNotHoldUpARecovery(String reply) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            assertThat(recoverBeside(server, false, reply).members())
                    .extracting(Peer::name)
                    .containsExactly("a");
        }
    }

    @Test
    void anotherProgramThatHangsUpWithoutAWordDoesNotHoldUpARecoveryThatGivesItsMemberUp() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            assertThat(recoverBeside(server, false, "", "b").members())
                    .extracting(Peer::name)
                    .containsExactly("a");
        }
    }

    /** Its command took the members for dead. Whichever side starts first, the two catalogs become one. */
    @ParameterizedTest
    @CsvSource({
        "c, false, false",
        "d, false, false",
        "c, true, false",
        "d, true, false",
        "c, true, true",
        "d, false, true"
    })
    void aCatalogThatAnEarlierReleaseStartedBesideTheMembersIsMergedWithTheirs(
            String node, boolean allGetItsFile, boolean startsFirst) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            List<Peer> rewritten = recoverAsAnEarlierRelease(group, node);
            if (startsFirst) {
                group.start(node, rewritten);
                group.leader();
            }
            for (String name : group.except(node)) {
                group.start(name, allGetItsFile ? rewritten : group.peers());
            }
            if (!startsFirst) {
                group.start(node, rewritten);
            }
            Transport operator = group.network.join("operator");
            awaitTrue(() -> (startsFirst || acceptsAnyListedCopy(operator, MemoryNetwork.peer(node)))
                    && group.leads().size() == 1
                    && group.get("job/1").equals("kept")
                    && group.get("job/2").equals("kept"));
        }
    }

    /** A copy without a certificate that shares no job with the catalog needs the operator's word. One that has started first has a certificate. */
    private static boolean acceptsAnyListedCopy(Transport operator, Peer holder) {
        try {
            for (Leftover leftover : LeftoverExchange.heldBy(operator, holder)) {
                if (leftover.state() == Leftover.State.FOREIGN) {
                    LeftoverExchange.accept(operator, holder, leftover);
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Leaves a node's disk as the earlier command and one job did, and returns its new file. */
    private static List<Peer> recoverAsAnEarlierRelease(TestGroup group, String node) throws IOException {
        Group members = new Group(List.of(MemoryNetwork.peer(node)));
        List<Peer> former = group.except(node).stream().map(MemoryNetwork::peer).toList();
        group.wipe(node);
        CopyFiles.plant(
                group,
                node,
                CopyFiles.recoveredByEarlierRelease(members, Instant.now()),
                Map.of(
                        "catalog/former-members",
                        Cbor.write(Map.of("version", 1, "peers", former)),
                        "job/2",
                        "kept".getBytes(UTF_8)));
        CopyFiles.keepOnlyTheMembers(group, node);
        CatalogFolder folder = new CatalogFolder(group.folder(node));
        folder.marks().keepOnly(folder.current().getFirst());
        return members.members();
    }

    /** Recovers the members a, which runs, and b, whose server hangs up on each link: at once, or at its first byte. */
    private Recovery recoverBeside(ServerSocket server, boolean hangsUpAtOnce, String lastWords, String... gone)
            throws IOException, InterruptedException {
        Thread.ofPlatform().daemon().start(() -> hangUp(server, hangsUpAtOnce, lastWords));
        String host = server.getInetAddress().getHostAddress();
        Peer running = new Peer("a", host, ReservedPorts.take(1), "machine");
        List<Peer> members = List.of(running, new Peer("b", host, server.getLocalPort(), "machine"));
        Credentials credentials = Credentials.generate();
        try (NettyTransport node =
                        new NettyTransport(running, new InetSocketAddress(host, running.port()), credentials);
                NettyTransport caller = NettyTransport.forCaller(credentials);
                TestGroup group = new TestGroup(root, 0)) {
            CatalogMember.form(group.folder("a"), TestGroup.listing(members));
            group.start(node, TestGroup.listing(members));
            return TestGroup.promptAdmin(caller, members)
                    .givingUp(List.of(gone))
                    .recover(List.of(), true);
        }
    }

    private static void hangUp(ServerSocket server, boolean atOnce, String lastWords) {
        try {
            while (true) {
                Socket link = server.accept();
                Thread.ofPlatform().daemon().start(() -> {
                    try (link) {
                        if (atOnce || link.getInputStream().read() >= 0) {
                            link.getOutputStream().write(lastWords.getBytes(UTF_8));
                            link.shutdownOutput();
                        }
                        var _ = link.getInputStream().readAllBytes();
                    } catch (IOException _) {
                        // The dialer has gone.
                    }
                });
            }
        } catch (IOException _) {
            // The test has closed the server.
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
