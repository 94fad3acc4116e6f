package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;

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
