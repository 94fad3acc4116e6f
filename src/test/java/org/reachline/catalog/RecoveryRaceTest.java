package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.FaultyDisks.Operation;
import org.reachline.catalog.protocol.CatalogRequest;

/** Members that a recovery has left out for their disks can write again before it is over. They serve no more. */
class RecoveryRaceTest {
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
    void aLenderWhoseDiskHasRoomAgainWaitsForItsSuccessor() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("early", "kept");
            group.stop("a");
            disks.fail(List.of("a"), CHANGES, 1);
            group.start(List.of("a", "new"));
            await(() -> group.standing("a"));
            disks.hang((_, file) -> holdsDraft(group.folder("new"), file));
            Future<Recovery> recovery = threads.submit(() -> group.admin().recover(List.of(peer("new")), false));
            try {
                drafting.get(1, TimeUnit.MINUTES);
                disks.fail(List.of("a"), CHANGES, 0);
                group.assertStalls();
            } finally {
                released.complete(null);
            }

            assertThat(recovery.get().members()).containsExactly(peer("new"));
            assertThat(group.leader()).isEqualTo("new");
            assertThat(group.get("early")).isEqualTo("kept");
        }
    }

    @Test
    void aMajorityWhoseDisksAnswerAgainWaitsForItsSuccessor() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String survivor = group.leader();
            Path folder = group.folder(survivor);
            Catalog.Lead lead = await(() -> group.member(survivor).lead());
            // The survivor's disk is more than its folder: the register of its marks lies beside that.
            Predicate<Path> isOnOtherDisk = file -> group.except(survivor).stream()
                    .anyMatch(other ->
                            file.toString().startsWith(group.folder(other).toString()));
            Future<Recovery> recovery;
            try {
                // The members may try a founding of their own first, whose draft is not the recovery's.
                CatalogMember member = group.member(survivor);
                disks.hang((operation, file) -> (member.listedMembers().size() == 1 && holdsDraft(folder, file))
                        || (operation == Operation.FORCE && isOnOtherDisk.test(file) && !drafting.isDone()));
                var _ = lead.write(Map.of("unacknowledged", "x".getBytes(UTF_8)), Set.of());
                awaitTrue(() -> group.leads().isEmpty());
                recovery = threads.submit(() -> group.admin().recover(List.of(), false));
                drafting.get(1, TimeUnit.MINUTES);
                group.assertStalls();
            } finally {
                drafting.complete(null);
                released.complete(null);
            }

            assertThat(recovery.get().members()).containsExactly(peer(survivor));
            assertThat(group.leader()).isEqualTo(survivor);
            assertThat(group.get("early")).isEqualTo("kept");
        }
    }

    @Test
    void aRecoveryWaitsForAMemberThatIsClosingItsCopy() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String survivor = group.leader();
            Catalog.Lead lead = await(() -> group.member(survivor).lead());
            Future<Recovery> recovery;
            try {
                disks.hang((operation, file) -> operation == Operation.FORCE
                        && file.getFileName().toString().startsWith("log_")
                        && !released.isDone());
                var _ = lead.write(Map.of("unacknowledged", "x".getBytes(UTF_8)), Set.of());
                group.except(survivor).forEach(group.network::leave);
                awaitTrue(() -> group.leads().isEmpty());
                // A founding does this, and is then given up.
                var _ = new CatalogRequest.Close(
                                1, await(() -> group.standing(survivor)).roster())
                        .call(group.network.join("founder"), peer(survivor), Duration.ofMinutes(1));
                recovery = threads.submit(() -> group.admin().recover(List.of(), false));
                Thread.sleep(Duration.ofSeconds(8));
            } finally {
                released.complete(null);
            }

            assertThat(recovery.get().members()).containsExactly(peer(survivor));
            assertThat(group.get("early")).isEqualTo("kept");
        }
    }

    private boolean holdsDraft(Path folder, Path file) {
        boolean inDraft = file.startsWith(folder.resolve("draft"));
        if (inDraft) {
            drafting.complete(null);
        }
        return inDraft && !released.isDone();
    }
}
