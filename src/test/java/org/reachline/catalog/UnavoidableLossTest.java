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
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;

/** In each of these, the members that act see just what they would see if all were well, or if they had to wait. */
class UnavoidableLossTest {
    @TempDir
    Path root;

    @Test
    @KnownIssue(
            because = "its machine has restarted, and all else that could tell went back with the disk",
            failsWith = "the write since the backup")
    void theOnlyMemberOnAnOlderDiskDeniesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("job", "acknowledged");
            group.stop("a");
            group.restoreAsImage("a");

            group.start("a");

            assertThat(group.get("job")).as("the write since the backup").isEqualTo("acknowledged");
        }
    }

    @Test
    @StdIo
    void aNodeThatHasSeenMoreWarnsOfTheOnlyMembersOlderDisk(StdErr log) throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "early");
            group.stop("a");
            group.backUp("a");
            for (String key : List.of("first", "second")) {
                group.start(List.of("a", "worker"));
                group.put(key, "acknowledged");
                Reach reached = await(() -> group.standing("a")).sole().now();
                CatalogFolder workers = new CatalogFolder(group.folder("worker"));
                while (workers.readWitnessed()
                        .filter(seen -> !reached.isBeyond(seen.reach()))
                        .isEmpty()) {
                    LockSupport.parkNanos(10_000_000);
                }
                group.stop(group.runningNames());
            }
            assertThat(log.capturedString()).doesNotContain("older disk");
            group.restoreAsImage("a");

            group.start(List.of("a", "worker"));

            awaitTrue(() -> log.capturedString().contains("has started on an older disk"));
            await(() -> group.member("a").lead().flatMap(HistoryGaps::olderDisk));
        }
    }

    @Test
    @KnownIssue(because = "members that are gone look like members that serve behind a cut", failsWith = "the leaders")
    void theCatalogGoesOnThoughANodeKnowsNewerMembersThatAreGone() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.leader();
            Roster newer = await(() -> group.standing("a"))
                    .roster()
                    .recoveredOn(new Group(List.of(peer("gone"))), 1, List.of());

            new CatalogRequest.Look(newer).call(group.network.join("returning"), peer("a"), Duration.ofMinutes(1));

            assertThat(group.leads()).as("the leaders").isNotEmpty();
        }
    }

    @Test
    @KnownIssue(
            because = "neither its disk nor its file knows of the successor",
            failsWith = "the members that must not lead")
    void aReplacedMemberWithItsOldDiskAndFileWaitsForItsSuccessor() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.replace("a", "b");
            group.stop(group.runningNames());
            group.restoreAsImage("a");

            group.start("a");

            awaitTrue(() -> group.standing("a")
                    .filter(node -> node.pledge() != 0 || node.roster().hasSeen(peer("b")))
                    .isPresent());
            assertThat(await(() -> group.standing("a")).pledge())
                    .as("the pledge of one of the members that must not lead")
                    .isZero();
        }
    }

    @Test
    @KnownIssue(
            because = "members that are cut off look like members that are gone",
            failsWith = "the majority's write")
    void aRecoveryBesideAMajorityDeniesNothing() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            for (String name : group.except("a")) {
                group.network.cut(name, "a");
                group.network.cut("a", name);
                group.network.cut(name, "operator");
            }
            group.put("job", "acknowledged");
            group.start("a");

            group.admin().recover(List.of(), false);

            assertThat(await(group.member("a")::lead).get("job"))
                    .as("the majority's write")
                    .isPresent();
        }
    }

    @Test
    @KnownIssue(
            because = "a former member that is away looks like one that is gone for good",
            failsWith = "the write that only it holds")
    void nothingIsDeniedWhileTheHolderOfAPassedOverCopyIsAway() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("early", "acknowledged");
            group.stop("a");
            group.backUp("a");
            group.start("a");
            List<Peer> members = group.replace("a", "b");
            group.stop(group.runningNames());
            group.restoreAsImage("a");
            group.start("a");
            group.put("job", "acknowledged");
            group.stop("a");

            group.start("b", members);
            String whileAway = group.get("job");
            group.start("a");
            awaitTrue(() ->
                    group.member("b").lead().flatMap(lead -> lead.get("job")).isPresent());

            assertThat(whileAway).as("the write that only it holds").isEqualTo("acknowledged");
        }
    }

    @Test
    @KnownIssue(because = "two of the four disks may be older ones", failsWith = "the members that are awaited")
    void fourOfFiveGoOnAfterAPowerCut() throws IOException {
        try (TestGroup group = new TestGroup(root, 5)) {
            group.awaitAllCaughtUp();
            group.stop(group.names);

            group.start(group.except("e"));
            group.runningNames().forEach(name -> await(() -> group.standing(name)));
            LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());

            assertThat(group.runningNames())
                    .as("a run without the members that are awaited")
                    .anyMatch(name -> group.run(name).isPresent());
        }
    }

    @Test
    @KnownIssue(because = "its machine has restarted, and its disk may be an older one", failsWith = "counts again")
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
