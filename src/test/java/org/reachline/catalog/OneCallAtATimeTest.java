package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/**
 * Ratis 3.3.0 may acknowledge an entry before its sync, or in a term that has ended, if another call overlaps an append.
 * So no call may reach it while one is under way.
 */
class OneCallAtATimeTest {
    @TempDir
    Path root;

    @Test
    void noRaftCallIsAnsweredWhileAnAppendWaitsForItsSync() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            String follower = group.except(group.leader()).getFirst();
            GroupId id = group.standing(follower).orElseThrow().run().group();
            Transport caller = group.network.join("caller");
            // Calls of term 0 are refused without the disk.
            Supplier<List<CompletableFuture<CatalogRequest.Raft.Reply>>> calls = () -> Stream.of(
                            CatalogRequest.Raft.Kind.APPEND,
                            CatalogRequest.Raft.Kind.VOTE,
                            CatalogRequest.Raft.Kind.SNAPSHOT)
                    .map(kind -> new CatalogRequest.Raft(caller.self(), 0, id, kind, 0, 0, new byte[0])
                            .send(caller, MemoryNetwork.peer(follower), Duration.ofMinutes(1)))
                    .toList();
            assertThat(calls.get()).allMatch(TestGroup::succeeds);

            AtomicBoolean syncing = new AtomicBoolean();
            disks.hang((operation, file) -> {
                boolean hangs = operation == FaultyDisks.Operation.FORCE
                        && file.startsWith(group.folder(follower))
                        && file.getFileName().toString().startsWith("log_inprogress");
                syncing.compareAndSet(false, hangs);
                return hangs;
            });
            group.put("key", "value");
            TestGroup.awaitTrue(syncing::get);
            List<CompletableFuture<CatalogRequest.Raft.Reply>> overlapping = calls.get();
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            boolean answeredMeanwhile = overlapping.stream().anyMatch(CompletableFuture::isDone);
            disks.mend();

            assertThat(answeredMeanwhile).isFalse();
            assertThat(overlapping).allMatch(TestGroup::succeeds);
        }
    }
}
