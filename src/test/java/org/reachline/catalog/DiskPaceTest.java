package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.awaitTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.raft.DiskPace;

class DiskPaceTest {
    private static final Duration SYNC = Duration.ofMillis(500);
    private static final Duration PATIENCE = TestGroup.QUICK.diskPatience();

    @TempDir
    Path root;

    @Test
    void aStepOfManySlowSyncsIsNoHang() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1))) {
            DiskPace pace = new DiskPace(new DiskProbe(root), TestGroup.QUICK);
            disks.hang((operation, _) -> {
                if (operation == FaultyDisks.Operation.FORCE) {
                    Uninterruptibles.sleepUninterruptibly(SYNC);
                }
                return false;
            });

            awaitTrue(() -> pace.lastingSync().compareTo(SYNC) >= 0);

            assertThat(pace.hangsAfter(PATIENCE.plus(SYNC.multipliedBy(10)))).isFalse();
        }
    }

    @Test
    void aSyncThatNeverEndsGainsNoTime() throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1))) {
            DiskPace pace = new DiskPace(new DiskProbe(root), TestGroup.QUICK);
            disks.hang((operation, _) -> operation == FaultyDisks.Operation.FORCE);

            awaitTrue(() -> pace.latestSync().compareTo(SYNC) >= 0);

            assertThat(pace.hangsAfter(PATIENCE)).isTrue();
        }
    }
}
