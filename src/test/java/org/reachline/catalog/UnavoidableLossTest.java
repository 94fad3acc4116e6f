package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** In each of these, the members that act see just what they would see if all were well, or if they had to wait. */
class UnavoidableLossTest {
    @TempDir
    Path root;

    @Test
    @ExpectedToFail(value = "all that could tell went back with the disk", withExceptions = AssertionFailedError.class)
    void theOnlyMemberOnAnOlderDiskDeniesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("job", "acknowledged");
            group.stop("a");
            group.restore("a");

            group.start("a");

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @ExpectedToFail(value = "it takes itself for the only member", withExceptions = AssertionFailedError.class)
    void anOlderDiskWithItsOwnFileLosesNothingWhileTheOthersAreDown() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.add("b");
            group.stop(List.of("a", "b"));
            group.restore("a");
            group.start("a");
            group.put("job", "acknowledged");

            group.start("b");
            awaitTrue(() -> group.member("a").members().size() == 2);

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @ExpectedToFail(value = "nothing tells them of the recovery", withExceptions = AssertionFailedError.class)
    void formerMembersThatCannotReachTheirSuccessorLoseNothing() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(group.names);
            group.start("heir");
            group.admin().recover(List.of(peer("heir")), true);
            group.stop("heir");
            group.start(group.names);
            group.put("job", "acknowledged");

            group.start("heir");
            awaitTrue(() ->
                    group.names.stream().noneMatch(name -> group.member(name).isMember()));

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @ExpectedToFail(value = "members that are cut off look dead", withExceptions = AssertionFailedError.class)
    void aRecoveryBesideAMajorityLosesNothing() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            for (String name : List.of("b", "c")) {
                group.network.cut(name, "a");
                group.network.cut(name, "operator");
                group.network.cut("a", name);
            }
            group.put("job", "acknowledged");
            group.start("a");
            await(() -> group.standing("a"));
            group.admin().recover(List.of(), false);

            group.network.heal();
            awaitTrue(() -> !group.member("b").isMember() && !group.member("c").isMember());

            assertThat(group.get("job")).isEqualTo("acknowledged");
        }
    }

    @Test
    @ExpectedToFail(value = "its disk may be an older one", withExceptions = AssertionFailedError.class)
    void oneOfThreeMayRestartWhileAnotherIsDead() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            List<String> followers = group.except(group.leader());
            group.stop(followers);

            group.start(followers.getFirst());
            await(() -> group.standing(followers.getFirst()));
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());

            assertThat(group.member(followers.getFirst()).caughtUp()).isEqualTo(true);
        }
    }

    @Test
    @ExpectedToFail(value = "no node that the second asks knows of the first", withExceptions = AssertionError.class)
    void twoRecoveriesThatNameDifferentNodesMakeOneCatalog() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.start(List.of("x", "y"));
            group.admin().recover(List.of(peer("x")), true);
            group.put("job", "kept");

            try {
                group.admin().recover(List.of(peer("y")), true);
            } catch (IOException refusal) {
                assertThat(refusal).hasMessageFindingMatch("recovered since|needs no recovery");
            }

            assertThat(group.standing("y").map(copy -> copy.group().names()).orElse(List.of("x")))
                    .contains("x");
        }
    }
}
