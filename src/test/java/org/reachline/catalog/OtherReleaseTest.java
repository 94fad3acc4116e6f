package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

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

            assertThatThrownBy(() -> new CatalogAdmin(transport, List.of(member)).recover(List.of(), false))
                    .hasMessageContainingAll("[a]", "another release")
                    .hasMessageNotContaining("--start-empty");
        }
    }

    @ParameterizedTest
    @CsvSource({"c, false", "d, false", "c, true", "d, true"})
    void anEmptyCatalogThatAnEarlierReleaseStartedBesideTheMembersSupersedesNothing(String node, boolean allGetItsFile)
            throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            List<Peer> rewritten = startEmptyAsAnEarlierRelease(group, node);
            for (String name : group.except(node)) {
                group.start(name, allGetItsFile ? rewritten : group.peers());
            }
            group.except(node).forEach(name -> await(() -> group.standing(name)));

            group.start(node, rewritten);

            CatalogFolder folder = new CatalogFolder(group.folder(node));
            awaitTrue(() ->
                    Files.exists(folder.asideFolder()) || !group.member("a").isMember());
            assertThat(group.get("job/1")).isEqualTo("kept");
            assertThat(folder.shelved()).isEmpty();
        }
    }

    @Test
    void oneThatHasTakenAJobSupersedesItsFormerMembers() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "given up");
            group.stop(group.names);
            List<Peer> rewritten = startEmptyAsAnEarlierRelease(group, "d");
            group.start("d", rewritten);
            group.put("job/2", "kept");
            group.stop("d");
            CopyFiles.keepOnlyTheMembers(group, "d");
            group.start(group.names);
            group.leader();

            group.start("d", rewritten);

            awaitTrue(() -> !group.member("d").isMember()
                    || group.names.stream().noneMatch(name -> group.member(name).isMember()));
            assertThat(group.get("job/2")).isEqualTo("kept");
        }
    }

    @Test
    void aSoleEmptyOneGivesWayToFormerMembersThatNeedARecovery() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            List<Peer> rewritten = startEmptyAsAnEarlierRelease(group, "d");
            group.start(List.of("a", "b"));
            List.of("a", "b").forEach(name -> await(() -> group.standing(name)));

            group.start("d", rewritten);

            awaitTrue(() -> !group.member("d").isMember() || !group.member("a").isMember());
            group.admin().recover(List.of(), false);
            assertThat(group.get("job/1")).isEqualTo("kept");
        }
    }

    @Test
    void anEmptyOneWithOtherMembersSupersedesFormerMembersThatCannotGoOn() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "given up");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            List<Peer> rewritten = startEmptyAsAnEarlierRelease(group, "d");
            group.start(List.of("a", "b"));
            List.of("a", "b").forEach(name -> await(() -> group.standing(name)));

            group.start("d", List.of(rewritten.getFirst(), MemoryNetwork.peer("e")));

            awaitTrue(() -> !group.member("d").isMember() || !group.member("a").isMember());
            assertThat(group.member("d").isMember()).isTrue();
        }
    }

    @Test
    void aLaterRecoveryByAnEarlierReleaseSupersedesOneByThisRelease() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "given up");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start("a");
            await(() -> group.standing("a"));
            group.admin().recover(List.of(), false);
            group.stop("a");
            TestGroup.awaitClock(Instant.now().getEpochSecond());
            List<Peer> rewritten = startEmptyAsAnEarlierRelease(group, "d");
            group.start("d", rewritten);
            group.put("job/2", "kept");

            group.start("a", rewritten);

            awaitTrue(() -> !group.member("d").isMember() || !group.member("a").isMember());
            assertThat(group.get("job/2")).isEqualTo("kept");
        }
    }

    @Test
    @ExpectedToFail(
            value = "it must serve, as after a rightful recovery from members that are gone",
            withExceptions = AssertionFailedError.class)
    void anEmptyOneThatIsUpgradedWhileTheMembersAreDownSupersedesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job/1", "kept");
            group.stop(group.names);
            List<Peer> rewritten = startEmptyAsAnEarlierRelease(group, "d");
            group.start("d", rewritten);
            group.leader();

            for (String name : group.names) {
                group.start(name, rewritten);
            }

            assertThat(group.get("job/1")).isEqualTo("kept");
        }
    }

    /** Leaves a node's disk as the earlier command did when it took the members for dead, and returns its new file. */
    private static List<Peer> startEmptyAsAnEarlierRelease(TestGroup group, String node) throws IOException {
        List<Peer> members = List.of(MemoryNetwork.peer(node));
        List<Peer> former = group.except(node).stream().map(MemoryNetwork::peer).toList();
        group.wipe(node);
        CatalogFolder folder = new CatalogFolder(group.folder(node));
        Table table = folder.emptyTable();
        table.apply(
                Changes.encode(Map.of("catalog/former-members", Cbor.write(new FormerMembers(1, former))), Set.of()),
                0);
        folder.seed(TestGroup.roster(new Group(Instant.now().getEpochSecond() + 1000, members)), table);
        CopyFiles.keepOnlyTheMembers(group, node);
        return members;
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
