package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.testing.KnownIssue;

/** In each of these, the members that act see just what they would see if all were well, or if they had to wait. */
class UnavoidableLossTest {
    @TempDir
    Path root;

    @Test
    @KnownIssue(because = "all that could tell went back with the disk", failsWith = "the write since the backup")
    void theOnlyMemberOnAnOlderDiskDeniesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("job", "acknowledged");
            group.stop("a");
            group.restore("a");

            group.start("a");

            assertThat(group.get("job")).as("the write since the backup").isEqualTo("acknowledged");
        }
    }

    @Test
    @KnownIssue(because = "its disk may be an older one", failsWith = "counts again")
    void oneOfThreeMayRestartWhileAnotherIsDead() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            List<String> followers = group.except(group.leader());
            group.stop(followers);

            group.start(followers.getFirst());
            await(() -> group.standing(followers.getFirst()));
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());

            assertThat(group.member(followers.getFirst()).caughtUp())
                    .as("it counts again")
                    .isTrue();
        }
    }
}
