package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.catalog.TestGroup.listing;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.guard.Survey;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/** Members come back under their names, at other addresses. */
class MovedMemberTest {
    @TempDir
    Path root;

    @Test
    void aRecoveryStoresTheNewAddress() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            Peer old = peer("a");
            Peer moved = new Peer("a", old.host(), old.port() + 1, old.machine());
            group.start(group.network.join(moved), listing(List.of(moved)));
            group.leader();
            Transport link = group.network.join("operator");
            Transport byAddress = Reflection.newProxy(
                    Transport.class,
                    (_, method, arguments) -> method.getName().equals("call") && arguments[0].equals(old)
                            ? CompletableFuture.failedFuture(new IOException("Connection refused"))
                            : method.invoke(link, arguments));

            new CatalogAdmin(byAddress, List.of(moved)).recover(List.of(moved), false);

            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.member("a").members()).containsExactly(moved);
        }
    }

    @Test
    void theCopyAtTheOldAddressServesNothingAfterTheRecovery() throws Exception {
        besideFencedCopy(_ -> {});
    }

    @Test
    @ExpectedToFail(value = "a fenced copy does not name its founder", withExceptions = AssertionError.class)
    void aRecoveryWithTheOldFileFindsTheRecoveredCatalog() throws Exception {
        besideFencedCopy(admin ->
                assertThat(admin.recover(List.of(peer("a")), false).earlier()).isTrue());
    }

    /** The last step gets an operator who has the old connection file. */
    private void besideFencedCopy(ThrowingConsumer<CatalogAdmin> lastStep) throws Exception {
        try (TestGroup group = new TestGroup(root, 1);
                MemoryNetwork oldSite = new MemoryNetwork()) {
            group.put("job", "kept");
            group.stop("a");
            group.backUp("a");
            Peer old = peer("a");
            Peer moved = new Peer("a", old.host(), old.port() + 1, old.machine());
            Transport toOldSite = oldSite.join("bridge");
            group.start(diverting(group.network.join(moved), old, toOldSite), listing(List.of(moved)));
            group.leader();
            new CatalogAdmin(diverting(group.network.join("operator"), old, toOldSite), List.of(moved))
                    .recover(List.of(moved), false);

            Path oldDisk = group.folder("a-backup");
            Transport link = diverting(oldSite.join(old), moved, group.network.join("bridge"));
            try (CatalogMember former =
                    CatalogMember.start(link, oldDisk, listing(List.of(old)), TestGroup.QUICK, Survey::floor)) {
                awaitTrue(() -> Files.exists(oldDisk.resolve("fence")));

                awaitTrue(() -> former.lead()
                        .filter(lead -> TestGroup.succeeds(lead.confirm()))
                        .isEmpty());
                assertThat(group.get("job")).isEqualTo("kept");
                lastStep.accept(new CatalogAdmin(
                        diverting(oldSite.join("operator"), moved, group.network.join("second-bridge")), List.of(old)));
            }
        }
    }

    /** Here the network goes by name, so each call to the old address reaches the caller itself. */
    @Test
    void aMemberThatItsOldAddressStillReachesKeepsServing() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            Peer old = peer("a");
            Peer moved = new Peer("a", "alias", old.port(), old.machine());
            group.start(group.network.join(moved), listing(List.of(moved)));
            group.leader();
            try (MemoryNetwork nowhere = new MemoryNetwork()) {
                new CatalogAdmin(diverting(group.network.join("operator"), old, nowhere.join("bridge")), List.of(moved))
                        .recover(List.of(moved), false);
            }

            Thread.sleep(3000); // The leader calls every 2 s.

            group.put("job", "kept");
            assertThat(group.folder("a").resolve("fence")).doesNotExist();
        }
    }

    /** Passes the calls to one address to another network. */
    private static Transport diverting(Transport link, Peer address, Transport bridge) {
        return Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> method.invoke(
                        method.getName().equals("call") && arguments[0].equals(address) ? bridge : link, arguments));
    }
}
