package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.catalog.TestGroup.listing;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.FaultyDisks.Operation;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Recoveries beside a node that answers, and whose disk fails all writes or is slow. */
class RecoveryDiskTest {
    @TempDir
    Path root;

    private FaultyDisks disks;

    @BeforeEach
    void hookDisks() {
        disks = new FaultyDisks(root, new SplittableRandom(1));
    }

    @AfterEach
    void releaseDisks() throws IOException {
        disks.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRecoveryLeavesOutAMemberThatCannotWrite(String failing) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            String sound = group.except("c", failing).getFirst();
            startUnwritable(group, failing);
            group.start(sound);

            Recovery recovery = group.admin().recover(List.of(), false);

            assertThat(recovery.members()).containsExactly(peer(sound));
            assertThat(recovery.unwritable()).containsExactly(peer(failing));
            assertThat(recovery.unheard()).containsExactly(peer("c"));
            assertThat(group.get("job")).isEqualTo("kept");
            disks.mend();
            awaitTrue(() -> !group.member(failing).isMember());
        }
    }

    /** No write has ended the follower's run, so it is still admitted. */
    @Test
    void aFollowerThatCannotStoreItsVoteMakesNoMajorityAgainstARecovery() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            String full = group.except(leader).getFirst();
            String sound = group.except(leader).getLast();
            group.network.cut(full, sound);
            group.network.cut(sound, full);
            group.stop(leader);
            disks.fail(List.of(full), Set.of(Operation.FORCE), 1);
            group.network.heal();

            assertThat(group.admin().recover(List.of(), false).members()).containsExactly(peer(sound));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    /** With many writes, the other member's log ends before the snapshot of the best one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void whatOnlyAMemberThatCannotWriteHoldsIsRecovered(int writes) throws Exception {
        String value = "x".repeat(50_000);
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.stop("b");
            for (int i = 0; i < writes; i++) {
                group.put("late-" + i, value);
            }
            group.stop(group.names);
            startUnwritable(group, "a");
            group.start("b");

            Recovery recovery = group.admin().recover(List.of(), false);

            assertThat(recovery.source()).contains(peer("a"));
            assertThat(recovery.members()).containsExactly(peer("b"));
            assertThat(group.get("early")).isEqualTo("kept");
            for (int i = 0; i < writes; i++) {
                assertThat(group.get("late-" + i)).isEqualTo(value);
            }
            assertThat(group.folder("b").resolve("borrowed")).doesNotExist();
        }
    }

    @Test
    void theOnlyMemberHandsItsCopyToANamedNode() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.stop("a");
            startUnwritable(group, "a");
            group.start("new");
            assertThatThrownBy(() -> group.admin().recover(List.of(), true))
                    .hasMessageContaining("can write to its disk; name running nodes");

            assertThat(group.admin().recover(List.of(peer("new")), false).members())
                    .containsExactly(peer("new"));

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void aNamedNodeThatCannotWriteIsRefusedBeforeAnythingChanges() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            group.start(List.of("a", "new"));
            Files.createDirectories(group.folder("new"));
            disks.fail(List.of("new"), Set.of(Operation.WRITE, Operation.FORCE), 1);

            assertThatThrownBy(() -> group.admin().recover(List.of(peer("new")), false))
                    .hasMessageContaining("new cannot write");

            assertThat(CopyFiles.aside(group, "a")).doesNotExist();
        }
    }

    /** The delay is longer than the wait for a leader. */
    @Test
    void aRecoveryWaitsForACopyThatIsSlowToStart() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start("a");
            awaitTrue(() -> !group.member("a").members().isEmpty());
            Supplier<Stopwatch> sinceStart = Suppliers.memoize(Stopwatch::createStarted);
            disks.hang((_, file) -> file.toString().contains("spare-snapshot")
                    && sinceStart.get().elapsed().toSeconds() < 22);

            group.admin().recover(List.of(), false);

            assertThat(sinceStart.get().elapsed().toSeconds()).isGreaterThanOrEqualTo(22);
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    /** The hung member has taken an entry that it cannot write. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatOnlyAMemberWhoseDiskHangsHoldsIsRecovered(boolean leads) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String lagging = group.except(group.leader()).getFirst();
            group.stop(lagging);
            group.put("late", "kept");
            String leader = group.leader();
            Catalog.Lead lead = await(() -> group.member(leader).lead());
            String hung = leads ? leader : group.except(leader, lagging).getFirst();
            CompletableFuture<Void> stuck = new CompletableFuture<>();
            disks.hang((operation, file) -> {
                boolean hangs = operation != Operation.READ && file.startsWith(group.folder(hung));
                if (hangs && file.getFileName().toString().startsWith("log_")) {
                    stuck.complete(null);
                }
                return hangs;
            });
            try {
                var _ = lead.write(Map.of("unacknowledged", new byte[1]), Set.of());
                stuck.get(1, TimeUnit.MINUTES);
                group.stop(group.except(hung, lagging));
                awaitTrue(() -> group.leads().isEmpty());
                group.start(lagging);
                await(() -> group.standing(lagging));

                Recovery recovery = group.admin().recover(List.of(), false);

                assertThat(recovery.source()).contains(peer(hung));
                assertThat(recovery.members()).containsExactly(peer(lagging));
                assertThat(group.get("late")).isEqualTo("kept");
            } finally {
                disks.mend();
            }
        }
    }

    @Test
    void nothingChangesWhileAMemberRunsAndCannotTellWhatItHolds() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            disks.hang((_, file) -> file.startsWith(group.folder("a")));
            try {
                group.start(List.of("a", "b"));

                assertThatThrownBy(() -> group.admin().recover(List.of(), false))
                        .hasMessageContaining("do not tell what they hold, as when a disk hangs: [a]");

                assertThat(CopyFiles.aside(group, "b")).doesNotExist();
            } finally {
                disks.mend();
            }
        }
    }

    /** Only a has the last write. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRecoveryLeavesOutAMemberWithoutRoomForTheCatalog(String tight) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "x".repeat(50_000));
            group.awaitAllCaughtUp();
            group.stop("b");
            group.put("late", "kept");
            group.stop(group.names);
            group.start(List.of("a", "b"));
            Transport link = group.network.join("operator");
            Transport withTightDisk = Reflection.newProxy(
                    Transport.class,
                    (_, method, arguments) ->
                            isCall(CatalogRequest.Probe.class, method, arguments) && arguments[0].equals(peer(tight))
                                    ? CompletableFuture.completedFuture(Cbor.write(10_000L))
                                    : method.invoke(link, arguments));

            Recovery recovery = new CatalogAdmin(withTightDisk, group.peers()).recover(List.of(), false);

            assertThat(recovery.unwritable()).containsExactly(peer(tight));
            assertThat(recovery.members())
                    .containsExactly(peer(group.except("c", tight).getFirst()));
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    /** One new member passes its probe, and then refuses all that the leader sends it. */
    @Test
    @ExpectedToFail(value = "it waits only for a leader", withExceptions = AssertionError.class)
    void everyMemberThatARecoveryReportsHasTheCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : List.of("a", "x", "y")) {
                Transport link = group.network.join(name);
                Transport withoutEntriesForY = Reflection.newProxy(
                        Transport.class,
                        (_, method, arguments) ->
                                isCall(CatalogRequest.Raft.class, method, arguments) && arguments[0].equals(peer("y"))
                                        ? CompletableFuture.failedFuture(new IOException("No space left on device"))
                                        : method.invoke(link, arguments));
                group.start(withoutEntriesForY, listing(group.peers()));
            }
            await(() -> group.standing("a"));

            Recovery recovery = group.admin().recover(List.of(peer("x"), peer("y")), false);

            assertThat(recovery.members())
                    .allMatch(member -> group.standing(member.name())
                            .filter(MemberStanding::holdsLog)
                            .isPresent());
        }
    }

    /** The other recovery runs while this one probes, while its request is on its way, or while the copy is fetched. */
    @ParameterizedTest
    @ValueSource(classes = {CatalogRequest.Probe.class, CatalogRequest.Restart.class, CatalogRequest.ListFiles.class})
    void aRecoveryThatAnotherHasOvertakenChangesNothing(Class<?> heldCall) throws Exception {
        try (TestGroup group = new TestGroup(root, 1);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            group.put("early", "kept");
            group.stop("a");
            startUnwritable(group, "a");
            CompletableFuture<Void> reached = new CompletableFuture<>();
            CompletableFuture<Void> released = new CompletableFuture<>();
            group.start("x");
            group.start(holding(group.network.join("y"), heldCall, reached, released), listing(group.peers()));
            Peer winner = peer(heldCall == CatalogRequest.Restart.class ? "y" : "x");
            Transport link = holding(group.network.join("slow"), heldCall, reached, released);
            CatalogAdmin slow = new CatalogAdmin(link, List.of(peer("a"), peer("x")));
            Future<?> overtaken = threads.submit(() -> slow.recover(List.of(peer("y")), false));
            try {
                reached.get(1, TimeUnit.MINUTES);
                group.admin().recover(List.of(winner), false);
                group.put("late", "kept");
            } finally {
                released.complete(null);
            }

            assertThatThrownBy(overtaken::get).hasMessageFindingMatch("recovered since|needs no recovery");
            assertThat(group.leader()).isEqualTo(winner.name());
            assertThat(group.get("early")).isEqualTo("kept");
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    /** Holds the calls of one type back. */
    private static Transport holding(
            Transport link, Class<?> type, CompletableFuture<Void> reached, CompletableFuture<Void> released) {
        return Reflection.newProxy(Transport.class, (_, method, arguments) -> {
            if (isCall(type, method, arguments)) {
                reached.complete(null);
                released.join();
                if (Cbor.read((byte[]) arguments[2], CatalogRequest.class) instanceof CatalogRequest.Restart early) {
                    // A lower generation than the other recovery's would be refused for that alone.
                    Group later = new Group(
                            early.successors().generation() + 5000,
                            early.successors().members());
                    arguments[2] = Cbor.write(new CatalogRequest.Restart(
                            later, early.absent(), early.certificates(), early.copies(), early.seen(), early.lender()));
                }
            }
            return method.invoke(link, arguments);
        });
    }

    private static boolean isCall(Class<?> type, Method method, Object[] arguments) {
        return method.getName().equals("call")
                && type.isInstance(Cbor.read((byte[]) arguments[2], CatalogRequest.class));
    }

    private void startUnwritable(TestGroup group, String name) throws IOException {
        disks.fail(List.of(name), Set.of(Operation.WRITE, Operation.FORCE), 1);
        group.start(name);
        await(() -> group.standing(name));
    }
}
