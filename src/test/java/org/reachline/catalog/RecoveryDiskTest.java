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
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.FaultyDisks.Operation;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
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

            assertThat(recovery.sources()).contains(peer("a"));
            assertThat(recovery.members()).containsExactly(peer("b"));
            assertThat(group.get("early")).isEqualTo("kept");
            for (int i = 0; i < writes; i++) {
                assertThat(group.get("late-" + i)).isEqualTo(value);
            }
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
            assertThat(await(() -> group.standing("a")).roster().group().members())
                    .isEqualTo(group.peers());
        }
    }

    /** The delay is longer than the command waits while nothing happens. */
    @Test
    void aRecoveryWaitsForACopyThatIsSlowToStart() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start("a");
            await(() -> group.standing("a"));
            Supplier<Stopwatch> sinceStart = Suppliers.memoize(Stopwatch::createStarted);
            disks.hang((_, file) -> file.toString().contains("spare-snapshot")
                    && sinceStart.get().elapsed().toSeconds() < 33);

            group.admin().recover(List.of(), false);

            assertThat(sinceStart.get().elapsed().toSeconds()).isGreaterThanOrEqualTo(33);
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

                assertThat(recovery.sources()).contains(peer(hung));
                assertThat(recovery.members()).containsExactly(peer(lagging));
                assertThat(group.get("late")).isEqualTo("kept");
            } finally {
                disks.mend();
            }
        }
    }

    /** Only a has the last writes. */
    @ParameterizedTest
    @CsvSource({"a, a b", "b, a"})
    void aRecoveryLeavesOutOnlyAMemberWithoutRoomForWhatItLacks(String tight, String members) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.stop("b");
            group.put("large", "x".repeat(50_000));
            group.put("late", "kept");
            group.stop(group.names);
            group.start(List.of("a", "b"));
            Transport link = group.network.join("operator");
            Transport withTightDisk = Reflection.newProxy(
                    Transport.class,
                    (_, method, arguments) -> isCall(CatalogRequest.Probe.class, method, arguments)
                                    && ((Peer) arguments[0]).name().equals(tight)
                            ? CompletableFuture.completedFuture(Cbor.write(10_000L))
                            : method.invoke(link, arguments));

            Recovery recovery =
                    TestGroup.promptAdmin(withTightDisk, group.peers()).recover(List.of(), false);

            assertThat(recovery.unwritable()).isEqualTo(tight.equals("b") ? List.of(peer("b")) : List.of());
            assertThat(recovery.members()).map(Peer::name).containsExactly(members.split(" "));
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    @Test
    void whatOnlyAMemberWhoseReadsHangHoldsIsMergedOnceItsDiskAnswers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("b");
            group.put("job", "kept");
            group.stop(group.names);
            disks.hang((_, file) -> file.startsWith(group.folder("a")));
            try {
                group.start(List.of("a", "b"));
                assertThat(group.admin().recover(List.of(), false).unheard()).containsExactly(peer("a"), peer("c"));
            } finally {
                disks.mend();
            }
            awaitTrue(() -> group.get("job").equals("kept"));
        }
    }

    /** One new member passes its probe, and its disk fills just afterwards. */
    @Test
    void aRecoveryEndsOnlyOnceEveryMemberHasTheCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 3);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start(List.of("a", "x", "y"));
            disks.hang((_, file) -> file.startsWith(group.folder("y").resolve("draft")));
            Future<Recovery> recovery =
                    threads.submit(() -> group.admin().recover(List.of(peer("x"), peer("y")), false));
            try {
                assertThat(group.get("job")).isEqualTo("kept");
                assertThatThrownBy(() -> recovery.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                disks.mend();
            }
            assertThat(recovery.get().members())
                    .hasSize(3)
                    .allMatch(member -> group.member(member.name()).caughtUp());
        }
    }

    /** The other recovery runs while this one probes the disks, or while its member fetches the copy. */
    @ParameterizedTest
    @ValueSource(classes = {CatalogRequest.Probe.class, CatalogRequest.ListKeys.class})
    void aRecoveryThatAnotherHasOvertakenLosesNothing(Class<?> heldCall) throws Exception {
        try (TestGroup group = new TestGroup(root, 1);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            group.put("early", "kept");
            group.stop("a");
            startUnwritable(group, "a");
            CompletableFuture<Void> reached = new CompletableFuture<>();
            CompletableFuture<Void> released = new CompletableFuture<>();
            group.start("x");
            group.start(holding(group.network.join("y"), heldCall, reached, released), listing(group.peers()));
            Transport link = holding(group.network.join("slow"), heldCall, reached, released);
            CatalogAdmin slow = TestGroup.promptAdmin(link, List.of(peer("a"), peer("x")));
            Future<?> overtaken = threads.submit(() -> slow.recover(List.of(peer("y")), false));
            try {
                reached.get(1, TimeUnit.MINUTES);
                group.network.isolate("y");
                group.admin().recover(List.of(peer("x")), false);
                group.put("late", "kept");
            } finally {
                group.network.heal();
                released.complete(null);
            }
            awaitTrue(overtaken::isDone);
            awaitTrue(() -> group.leads().keySet().equals(Set.of("x")));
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
            }
            return method.invoke(link, arguments);
        });
    }

    private static boolean isCall(Class<?> type, Method method, Object[] arguments) {
        return method.getName().equals("call")
                && arguments[1] == Topic.CATALOG
                && type.isInstance(Cbor.read((byte[]) arguments[2], CatalogRequest.class));
    }

    private void startUnwritable(TestGroup group, String name) throws IOException {
        disks.fail(List.of(name), Set.of(Operation.WRITE, Operation.FORCE), 1);
        group.start(name);
        await(() -> group.standing(name));
    }
}
