package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.reachline.catalog.TestGroup.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.SoleRun;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Topic;
import org.reachline.testing.MemoryNetwork;

@Timeout(120)
class OlderDiskWatchTest {
    @Test
    void aWorkerOfAnotherClusterIsNoWitness(@TempDir Path root) throws Exception {
        try (TestGroup real = new TestGroup(root.resolve("real"), 1)) {
            Listing ownSecret = new Listing("another certificate", real.peers());
            real.stop("a");
            real.wipe("a");
            CatalogMember.form(real.folder("a"), ownSecret);
            real.start("a", ownSecret);
            real.put("job", "acknowledged");
            real.stop("a");
            try (TestGroup trial = new TestGroup(root.resolve("trial"), 1)) {
                trial.start("worker");
                trial.put("job", "later");
                awaitWitness(trial);
            }
            TestGroup.copy(root.resolve("trial/worker"), real.folder("worker"));

            real.start("a", ownSecret);
            real.start("worker", ownSecret);
            awaitWitness(real);

            assertThat(HistoryGaps.olderDisk(await(() -> real.member("a").lead())))
                    .isEmpty();
        }
    }

    @Test
    @StdIo
    void aTestimonyThatIsRefusedForAWhileIsLoggedOnce(@TempDir Path root, StdErr log) throws IOException {
        try (MemoryNetwork network = new MemoryNetwork()) {
            OlderDiskWatch watch = new OlderDiskWatch(network.join("worker"), new CatalogFolder(root));
            watch.watch(soleMemberInGroup(2));
            for (int look = 0; look < 3; look++) {
                assertThatIOException().isThrownBy(() -> watch.watch(soleMemberInGroup(3)));
            }

            network.join("a").serve(Topic.CATALOG, _ -> CompletableFuture.completedFuture(Cbor.write(true)));
            watch.watch(soleMemberInGroup(3));

            assertThat(log.capturedString()).containsOnlyOnce("has started on an older disk");
        }
    }

    /** Each of its groups was founded on the same copy. */
    private static MemberStanding soleMemberInGroup(long serial) {
        Listing file = TestGroup.listing(List.of(MemoryNetwork.peer("a")));
        Roster roster = Roster.first(new Group(file.members())).knownBy(Set.of(file.certificate()));
        SoleRun run = new SoleRun(
                new Reach(new GroupId(1, 1), new Position(1, 5), 1),
                new Reach(new GroupId(serial, 1), new Position(serial, 5), serial));
        return new MemberStanding(
                file.members().getFirst(), 1, file, roster, true, true, roster, 1, false, false, 0, null, run);
    }

    private static void awaitWitness(TestGroup group) throws IOException, InterruptedException {
        GroupId present =
                await(() -> group.standing("a").map(MemberStanding::sole)).now().group();
        CatalogFolder workers = new CatalogFolder(group.folder("worker"));
        while (workers.readWitnessed()
                .filter(seen -> seen.reach().group().equals(present))
                .isEmpty()) {
            Thread.sleep(10);
        }
    }
}
