package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.catalog.TestGroup.listing;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.reflect.Reflection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/** Members come back under their names, at other addresses. */
class MovedMemberTest {
    @TempDir
    Path root;

    @Test
    void aRecoveryStoresTheNewAddress() throws Exception {
        try (TestGroup group = new TestGroup(root, 1);
                MemoryNetwork nowhere = new MemoryNetwork()) {
            group.put("job", "kept");
            group.stop("a");
            Peer moved = moved("a");
            Transport dead = nowhere.join("bridge");
            group.start(diverting(group.network.join(moved), peer("a"), dead), listing(List.of(moved)));
            group.assertStalls();
            TestGroup.promptAdmin(diverting(group.network.join("operator"), peer("a"), dead), List.of(moved))
                    .recover(List.of(), false);
            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.member("a").members()).containsExactly(moved);
        }
    }

    @Test
    void aMovedMajorityElectsNobodyAndCanBeRecovered() throws Exception {
        try (TestGroup group = new TestGroup(root, 3);
                MemoryNetwork nowhere = new MemoryNetwork()) {
            group.put("job", "kept");
            group.stop(group.names);
            List<Peer> file = List.of(moved("a"), moved("b"), peer("c"));
            Transport dead = nowhere.join("bridge");
            UnaryOperator<Transport> withoutOldAddresses =
                    link -> diverting(diverting(link, peer("a"), dead), peer("b"), dead);
            for (Peer node : file) {
                group.start(withoutOldAddresses.apply(group.network.join(node)), listing(file));
            }
            group.assertStalls();
            CatalogAdmin admin = TestGroup.promptAdmin(withoutOldAddresses.apply(group.network.join("operator")), file);
            assertThat(admin.recover(List.of(), false).members()).isEqualTo(file);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aMemberMayMoveDuringAPowerCut() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.network.routeByPort();
            List<Peer> file = List.of(peer("a"), peer("b"), moved("c"));

            for (Peer node : file) {
                group.start(group.network.join(node), listing(file));
            }

            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.member(group.leader()).members()).isEqualTo(file);
            assertThat(HistoryGaps.of(
                            await(() -> group.leads().values().stream().findAny())))
                    .isEmpty();
        }
    }

    @Test
    void theCopyAtTheOldAddressServesNothingAfterTheRecovery() throws Exception {
        besideTheOldMachine(_ -> {});
    }

    @Test
    void aRecoveryWithTheOldFileFindsTheRecoveredCatalog() throws Exception {
        besideTheOldMachine(
                admin -> assertThat(admin.recover(List.of(), false).earlier()).isTrue());
    }

    /** The last step gets an operator who has the old connection file. */
    private void besideTheOldMachine(ThrowingConsumer<CatalogAdmin> lastStep) throws Exception {
        try (TestGroup group = new TestGroup(root, 1);
                MemoryNetwork oldSite = new MemoryNetwork()) {
            group.put("job", "kept");
            group.stop("a");
            group.backUp("a");
            Peer old = peer("a");
            Peer moved = new Peer("a", old.host(), old.port() + 1, old.machine());
            Transport toOldSite = oldSite.join("bridge");
            group.start(diverting(group.network.join(moved), old, toOldSite), listing(List.of(moved)));
            await(() -> group.standing("a"));
            TestGroup.promptAdmin(diverting(group.network.join("operator"), old, toOldSite), List.of(moved))
                    .recover(List.of(moved), false);

            Path oldDisk = group.folder("a-backup");
            Transport link = diverting(oldSite.join(old), moved, group.network.join("bridge"));
            try (TestNode former =
                    new TestNode(link, oldDisk, listing(List.of(old)), TestGroup.QUICK, Optional.empty())) {
                awaitTrue(() -> !former.member.isMember());
                assertThat(former.member.lead()).isEmpty();
                assertThat(group.get("job")).isEqualTo("kept");
                lastStep.accept(TestGroup.promptAdmin(
                        diverting(oldSite.join("operator"), moved, group.network.join("second-bridge")), List.of(old)));
            }
        }
    }

    /** Here the network goes by name, so each call to the old address reaches the caller itself. */
    @Test
    void aMemberThatItsOldAddressStillReachesKeepsServing() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Peer alias = new Peer("a", "alias", peer("a").port(), "a");
            group.start(group.network.join(alias), listing(List.of(alias)));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    private static Peer moved(String name) {
        return new Peer(name, peer(name).host(), peer(name).port() + 1, name);
    }

    /** Passes the calls to one address to another network. */
    private static Transport diverting(Transport link, Peer address, Transport bridge) {
        return Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> method.invoke(
                        method.getName().equals("call")
                                        && Group.addressOf((Peer) arguments[0]).equals(Group.addressOf(address))
                                ? bridge
                                : link,
                        arguments));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameThatIsAddedAtAnotherAddressGetsACopyThereAndItsOldMachineGivesWay(boolean freedFirst) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("c");
            if (freedFirst) {
                group.replace("c", "d");
            }
            Files.move(group.folder("c"), group.folder("old-machine"));
            group.network.routeByPort();
            Peer moved = moved("c");
            group.start(group.network.join(moved), TestGroup.listing(List.of(peer("a"), peer("b"), moved)));

            assertThat(group.admin().add(moved)).contains(moved).doesNotContain(peer("c"));
            awaitTrue(() -> group.member("c").caughtUp());

            group.stop("c");
            group.wipe("c");
            Files.move(group.folder("old-machine"), group.folder("c"));
            group.start("c");
            group.assertNoLeadOn(List.of("c"));
            awaitTrue(() -> !group.member("c").isMember());
            assertThat(group.member(group.leader()).members()).contains(moved);
        }
    }
}
