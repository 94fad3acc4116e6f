package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.FaultyDisks.Operation;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.transport.Peer;

/** One member of three has a disk that neither works nor fails. */
class HungDiskTest {
    private static final MemberTuning IMPATIENT = new MemberTuning(
            TestGroup.QUICK.electionTimeout(),
            TestGroup.QUICK.snapshotAfterBytes(),
            TestGroup.QUICK.checkEvery(),
            Duration.ofSeconds(3));

    @TempDir
    Path root;

    @Test
    void aLeaderThatCannotSyncItsFirstEntryIsReplaced() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3, IMPATIENT)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String former = group.leader();
            AtomicReference<@Nullable String> winner = new AtomicReference<>();
            disks.hang((operation, file) -> {
                String disk = diskOf(file);
                if (operation == Operation.FORCE && !disk.equals(former) && isLogOfAWinner(file)) {
                    winner.compareAndSet(null, disk);
                }
                return operation == Operation.FORCE && disk.equals(winner.get());
            });
            group.network.isolate(former);
            String hung = await(() -> Optional.ofNullable(winner.get()));
            group.network.heal();

            group.put("late", "written");

            assertThat(group.leader()).isNotEqualTo(hung);
            assertThat(group.get("early")).isEqualTo("kept");
            disks.mend();
            group.awaitCaughtUp(hung);
        }
    }

    /** A leader whose reads hang gets to no write that could time out. */
    @Test
    void aLeaderThatWritesNothingIsReplacedToo() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3, IMPATIENT)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String hung = group.leader();

            disks.hang((_, file) -> diskOf(file).equals(hung));

            awaitTrue(() -> group.except(hung).stream().anyMatch(group.leads()::containsKey));
            assertThat(group.get("job")).isEqualTo("kept");
            disks.mend();
            group.awaitCaughtUp(hung);
        }
    }

    @Test
    void aFollowerWhoseDiskHangsKeepsNoIdleLeaderInOffice() throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3, IMPATIENT)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            String hung = group.except(leader).getFirst();
            CompletableFuture<Void> stuck = hangWrites(disks, group.folder(hung), "log_");
            try {
                group.put("late", "kept");
                stuck.get(1, TimeUnit.MINUTES);

                group.stop(group.except(leader, hung));

                awaitTrue(() -> group.leads().isEmpty());
            } finally {
                disks.mend();
            }
        }
    }

    private String diskOf(Path file) {
        return root.relativize(file).getName(0).toString();
    }

    private boolean isLogOfAWinner(Path file) {
        try {
            return file.getFileName().toString().startsWith("log_")
                    && Files.readAllLines(file.resolveSibling("raft-meta")).contains("votedFor=" + diskOf(file));
        } catch (IOException beingReplaced) {
            return false;
        }
    }

    @Test
    void aFollowerWhoseDiskHangsMakesNoMajorityAgainstARecovery() throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            String leader = group.leader();
            String hung = group.except(leader).getFirst();
            CompletableFuture<Void> stuck = hangWrites(disks, group.folder(hung), "log_");
            try {
                group.put("late", "kept");
                stuck.get(1, TimeUnit.MINUTES);
                group.stop(leader);

                Recovery recovery = group.admin().recover(List.of(), false);

                assertThat(recovery.members()).extracting(Peer::name).isEqualTo(group.except(leader, hung));
                assertThat(group.get("late")).isEqualTo("kept");
            } finally {
                disks.mend();
            }
        }
    }

    /** The deposed leader hangs while it stores the next term, under Ratis's lock. */
    @Test
    void whatOnlyAMemberThatHangsInAnElectionHoldsIsRecovered() throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3, IMPATIENT)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String hung = group.leader();
            CompletableFuture<Void> stuck = hangWrites(disks, group.folder(hung), "raft-meta");
            try {
                group.network.isolate(hung);
                awaitTrue(() -> group.except(hung).stream().anyMatch(group.leads()::containsKey));
                group.network.heal();
                stuck.get(1, TimeUnit.MINUTES);

                assertRecoveredFrom(group, hung);
            } finally {
                disks.mend();
            }
        }
    }

    /** Its old copy is deleted, and the operator restarts the next member, once it has caught up. */
    @Test
    void aMemberHasNotCaughtUpWhileItsLogIsOnlyInMemory() throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            String slow = group.except(group.leader()).getFirst();
            group.stop(slow);
            group.wipe(slow);
            group.put("job", "kept");
            long goal = group.run(group.leader()).orElseThrow().last().index();
            disks.hang((operation, file) -> operation == Operation.FORCE
                    && file.startsWith(group.folder(slow))
                    && file.getFileName().toString().startsWith("log_"));
            try {
                group.start(slow);
                awaitTrue(() -> group.run(slow)
                        .filter(run -> run.last().index() >= goal)
                        .isPresent());

                assertThat(group.run(slow).orElseThrow().caughtUp()).isFalse();
            } finally {
                disks.mend();
            }
            group.awaitCaughtUp(slow);
        }
    }

    /** In memory the next leader's entries replace the deposed one's, which its files keep. */
    @Test
    void aMemberThatHangsBeforeItCutsItsLogLendsWhatItsFilesHold() throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            String hung = group.leader();
            Catalog.Lead lead = await(() -> group.member(hung).lead());
            Position shared = group.awaitRun(hung).last();
            CompletableFuture<Void> stuck = new CompletableFuture<>();
            try {
                for (String other : group.except(hung)) {
                    group.network.cut(hung, other);
                    group.network.cut(other, hung);
                }
                var _ = lead.write(Map.of("unacknowledged", new byte[1]), Set.of());
                await(() -> group.run(hung).filter(own -> !own.last().equals(shared)));
                awaitTrue(() -> group.except(hung).stream().anyMatch(group.leads()::containsKey));
                disks.hang((operation, file) -> {
                    boolean writes = operation != Operation.READ && file.startsWith(group.folder(hung));
                    if (writes && file.getFileName().toString().startsWith("log_")) {
                        stuck.complete(null);
                    }
                    return writes && stuck.isDone();
                });
                group.network.heal();
                stuck.get(1, TimeUnit.MINUTES);

                assertRecoveredFrom(group, hung);
            } finally {
                disks.mend();
            }
        }
    }

    private static void assertRecoveredFrom(TestGroup group, String hung) throws Exception {
        group.stop(group.except(hung));
        group.start("new");

        Recovery recovery = group.admin().recover(List.of(peer("new")), false);

        assertThat(recovery.sources()).contains(peer(hung));
        assertThat(recovery.members()).containsExactly(peer("new"));
        assertThat(group.get("job")).isEqualTo("kept");
    }

    /** Holds up all writes to a disk, and tells when one to a file whose name starts so is among them. */
    private static CompletableFuture<Void> hangWrites(FaultyDisks disks, Path disk, String prefix) {
        CompletableFuture<Void> stuck = new CompletableFuture<>();
        disks.hang((operation, file) -> {
            boolean hangs = operation != Operation.READ && file.startsWith(disk);
            if (hangs && file.getFileName().toString().startsWith(prefix)) {
                stuck.complete(null);
            }
            return hangs;
        });
        return stuck;
    }
}
