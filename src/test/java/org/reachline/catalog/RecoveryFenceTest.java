package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.catalog.TestGroup.listing;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.reflect.Reflection;
import java.io.IOException;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.FaultyDisks.Operation;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Members that a recovery has left out for their disks can write again before it is over. */
class RecoveryFenceTest {
    private static final Set<Operation> CHANGES = Set.of(Operation.WRITE, Operation.FORCE);

    @TempDir
    Path root;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CompletableFuture<Void> drafting = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private FaultyDisks disks;

    @BeforeEach
    void hookDisks() {
        disks = new FaultyDisks(root, new SplittableRandom(1));
    }

    @AfterEach
    void releaseDisks() throws IOException {
        disks.close();
        threads.close();
    }

    @Test
    void aRecoveryGivesWayToALenderThatHasServedAgain() throws Exception {
        try (TestGroup group = soleMemberWithFullDisk()) {
            group.start("new");
            disks.hang((_, file) -> holdsDraft(file));
            Future<?> recovery = threads.submit(() -> group.admin().recover(List.of(peer("new")), false));
            try {
                drafting.get(1, TimeUnit.MINUTES);
                disks.fail(List.of("a"), CHANGES, 0);
                group.put("late", "kept");
            } finally {
                released.complete(null);
            }

            assertThatThrownBy(recovery::get).hasMessageContaining("has gone on");
            assertThat(group.member("new").isMember()).isFalse();
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    @Test
    void aRecoveryGivesWayToAMajorityWhoseDisksAnswerAgain() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String founder = group.leader();
            Catalog.Lead lead = await(() -> group.member(founder).lead());
            disks.hang((operation, file) -> holdsDraft(file)
                    || (operation == Operation.FORCE && !file.startsWith(group.folder(founder)) && !drafting.isDone()));
            Future<?> recovery;
            try {
                var _ = lead.write(Map.of("unacknowledged", new byte[1]), Set.of());
                awaitTrue(() -> group.leads().isEmpty());
                recovery = threads.submit(() -> group.admin().recover(List.of(), false));
                drafting.get(1, TimeUnit.MINUTES);
                group.put("late", "kept");
            } finally {
                drafting.complete(null);
                released.complete(null);
            }

            assertThatThrownBy(recovery::get).hasMessageContaining("has gone on");
            group.awaitAllCaughtUp();
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLenderWaitsForAFounderThatHasMadeTheGenerationAndToldNobody(boolean restarts) throws Exception {
        try (TestGroup group = soleMemberWithFullDisk()) {
            recoverOnAFounderThatDies(group);
            disks.mend();
            group.assertStalls();
            if (restarts) {
                awaitTrue(() -> Files.exists(group.folder("a").resolve("fence")));
                group.stop("a");
                group.start("a");
                group.assertStalls();
            }

            group.start("new");

            awaitTrue(() -> !group.member("a").isMember());
            assertThat(group.get("early")).isEqualTo("kept");
            awaitTrue(() -> Files.notExists(group.folder("a").resolve("fence")));
        }
    }

    @Test
    void anotherRecoveryEndsTheWaitForADeadFounderAndRanksAboveIt() throws Exception {
        try (TestGroup group = soleMemberWithFullDisk()) {
            recoverOnAFounderThatDies(group);
            disks.mend();
            awaitTrue(() -> !group.member("a").members().isEmpty());

            group.admin().recover(List.of(), false);
            group.put("late", "kept");
            group.start("new");

            awaitTrue(() -> !group.member("new").isMember());
            assertThat(group.get("early")).isEqualTo("kept");
            assertThat(group.get("late")).isEqualTo("kept");
        }
    }

    /** The founder hears no more from the lender once it has sent the fence. */
    @Test
    void aLenderServesAgainIfTheRecoveryIsGivenUp() throws Exception {
        try (TestGroup group = soleMemberWithFullDisk()) {
            AtomicBoolean fenced = new AtomicBoolean();
            startFounder(group, call -> fenced.getAndSet(fenced.get() || call instanceof CatalogRequest.Fence));

            assertThatThrownBy(() -> group.admin().recover(List.of(peer("new")), false))
                    .hasMessageContaining("[a] no longer told what they hold");
            disks.mend();

            assertThat(group.get("early")).isEqualTo("kept");
            assertThat(group.member("new").isMember()).isFalse();
        }
    }

    @Test
    @ExpectedToFail(value = "it could store nothing of the recovery", withExceptions = AssertionError.class)
    void aLenderThatIsStoppedBeforeItsDiskHasRoomStillWaitsForTheFounder() throws Exception {
        try (TestGroup group = soleMemberWithFullDisk()) {
            recoverOnAFounderThatDies(group);
            group.stop("a");
            disks.mend();
            group.start("a");

            group.assertStalls();
        }
    }

    @Test
    @ExpectedToFail(value = "the second recovery does not hear of that founder", withExceptions = AssertionError.class)
    void aRecoveryOnAnotherNodeRemembersTheDeadFounder() throws Exception {
        try (TestGroup group = soleMemberWithFullDisk()) {
            recoverOnAFounderThatDies(group);
            group.start("other");

            group.admin().recover(List.of(peer("other")), false);

            assertThat(await(() -> group.standing("other")).roster().formerMembers())
                    .contains(peer("new"));
        }
    }

    private TestGroup soleMemberWithFullDisk() throws IOException {
        TestGroup group = new TestGroup(root, 1);
        group.put("early", "kept");
        group.stop("a");
        disks.fail(List.of("a"), CHANGES, 1);
        group.start("a");
        await(() -> group.standing("a"));
        return group;
    }

    /** Leaves the generation on the disk of a stopped node, which has called nobody as its member. */
    private static void recoverOnAFounderThatDies(TestGroup group) throws Exception {
        startFounder(group, call -> call instanceof CatalogRequest.Ask);
        List<Peer> members = group.admin().recover(List.of(peer("new")), false).members();
        assertThat(members).containsExactly(peer("new"));
        group.stop("new");
    }

    private static void startFounder(TestGroup group, Predicate<CatalogRequest<?>> isLost) throws IOException {
        Transport link = group.network.join("new");
        group.start(
                Reflection.newProxy(
                        Transport.class,
                        (_, method, arguments) -> method.getName().equals("call")
                                        && isLost.test(Cbor.read((byte[]) arguments[2], CatalogRequest.class))
                                ? CompletableFuture.failedFuture(new IOException("the call is lost"))
                                : method.invoke(link, arguments)),
                listing(group.peers()));
    }

    private boolean holdsDraft(Path file) {
        boolean inDraft = root.relativize(file).toString().contains("/draft/");
        if (inDraft) {
            drafting.complete(null);
        }
        return inDraft && !released.isDone();
    }
}
