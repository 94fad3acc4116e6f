package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/** Operators and old disks can make two catalogs. Once those meet they become one, with the writes of both. */
class MergedCatalogsTest {
    @TempDir
    Path root;

    @Test
    void anOlderDiskWithItsOwnFileLosesNothingWhileTheOthersAreDown() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.add("b");
            group.put("first", "kept");
            group.stop(List.of("a", "b"));
            group.restoreAsImage("a");
            group.start("a");
            group.put("second", "kept");
            group.start("b");
            assertOneCatalog(group, "a", "b");
        }
    }

    @Test
    void theLaterDiskOfTheOnlyMemberIsMergedOnAnyNode() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("early", "kept");
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("first", "kept");
            group.stop("a");
            Files.move(group.folder("a"), group.folder("worker"));
            group.restore("a");
            group.start("a");
            group.recoverFromTheseDisks(group.peers());
            group.put("second", "kept");
            group.start("worker");
            assertOneCatalog(group, "a");
        }
    }

    @Test
    void formerMembersThatCannotReachTheirSuccessorLoseNothing() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.stop(group.names);
            recoverOn(group, "heir", "first");
            group.stop("heir");
            group.start(group.names);
            group.put("second", "kept");
            group.start("heir");
            assertOneCatalog(group, "heir");
        }
    }

    @Test
    void aRecoveryBesideAMajorityLosesNothing() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            group.stop("a");
            for (String name : List.of("b", "c")) {
                group.network.cut(name, "a");
                group.network.cut(name, "operator");
                group.network.cut("a", name);
            }
            group.put("first", "kept");
            group.start("a");
            group.admin().recover(List.of(), false);
            await(group.member("a")::lead)
                    .write(Map.of("second", "kept".getBytes(UTF_8)), Set.of())
                    .join();
            group.network.heal();
            assertOneCatalog(group, "a");
        }
    }

    @Test
    void twoRecoveriesThatKnowNothingOfEachOtherAreJoinedByOneThatNamesBoth() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            recoverOn(group, "x", "first");
            group.stop("x");
            recoverOn(group, "y", "second");
            group.start("x");
            awaitTrue(() -> group.leads().size() == 2);
            group.admin().recover(List.of(peer("x"), peer("y")), false);

            assertOneCatalog(group, "x", "y");
        }
    }

    @Test
    void aNodeThatIsNoMemberPassesTheNewestListOn() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.stop("a");
            recoverOn(group, "heir", "first");
            group.start("worker", List.of(peer("heir")));
            awaitTrue(() -> group.standing("worker")
                    .filter(node -> node.hasStored(new Group(List.of(peer("heir")))))
                    .isPresent());
            group.stop(List.of("heir", "worker"));
            group.start("a");
            group.put("second", "kept");
            group.start("worker");
            awaitTrue(() -> group.leads().isEmpty());
            group.start("heir");
            assertOneCatalog(group, "heir");
        }
    }

    /** The former member could store nothing of the recovery, and serves again while its successor is down. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatWasLeftOutForItsFullDiskLosesNothing(boolean recoveredAgain) throws Exception {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 1)) {
            group.put("early", "kept");
            group.stop("a");
            group.backUp("a");
            disks.fail(List.of("a"), Set.of(FaultyDisks.Operation.WRITE, FaultyDisks.Operation.FORCE), 1);
            group.start(List.of("a", "new"));
            group.admin().recover(List.of(peer("new")), false);
            group.put("first", "kept");
            group.stop(List.of("a", "new"));
            disks.mend();
            group.restoreAsImage("a");
            group.start("a");
            group.put("second", "kept");
            if (recoveredAgain) {
                group.replace("a", "other");
            }
            group.start("new");
            assertOneCatalog(group, "new");
            assertThat(group.get("early")).isEqualTo("kept");
        }
    }

    @Test
    void aRecoveryWhoseMembersNeverStartedCanBeRunAgainWithOtherWords() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("first", "kept");
            group.awaitAllCaughtUp();
            group.stop("a");
            group.put("second", "kept");
            String holder = group.leader();
            group.stop(group.names);
            group.start("a");
            Roster list = await(() -> group.standing("a")).roster();
            new CatalogRequest.Look(list.recoveredOn(new Group(List.of(peer("a"), peer("dead"))), 1, List.of()))
                    .call(group.network.join("interrupted"), peer("a"), Duration.ofMinutes(1));
            group.assertStalls();
            group.admin().recover(List.of(), false);
            group.start(holder);
            assertOneCatalog(group, "a");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecoveryWithAnOldFileFindsTheMembersThatHaveGoneOn(boolean theyLead) throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "old");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.start("a");
            group.admin().recover(List.of(), false);
            List<Peer> members = group.add("d", "e");
            group.put("job", "new");
            group.awaitAllCaughtUp();
            group.start(List.of("b", "c"));
            awaitTrue(() -> Stream.of("b", "c")
                    .allMatch(name -> group.standing(name)
                            .filter(node -> node.hasStored(new Group(members)))
                            .isPresent()));
            group.stop(theyLead ? List.of("a", "b", "c") : group.runningNames());
            for (String name : List.of("b", "c", "d", "e")) {
                if (group.member(name) == null) {
                    group.start(name);
                }
            }
            Recovery recovery = group.admin().recover(List.of(), false);
            assertThat(recovery.earlier()).isEqualTo(theyLead);
            assertThat(recovery.members())
                    .extracting(Peer::name)
                    .contains("d", "e")
                    .doesNotContain("b", "c");
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void twoRecoveredCatalogsStayApartUntilAConnectionFileNamesTheOneThatGoesOn(String chosen) throws Exception {
        try (TestGroup group = new TestGroup(root, 2)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            Map<String, String> ids = new HashMap<>();
            for (String name : group.names) {
                group.start(name);
                ids.put(name, group.admin().recover(List.of(), false).catalogId());
                group.put(name.equals("a") ? "first" : "second", "kept");
                group.put("both", name);
                group.stop(name);
            }

            group.start(group.names);
            awaitTrue(() -> group.leads().size() == 2);
            LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());
            assertThat(await(group.member("a")::lead).get("second")).isEmpty();
            assertThat(await(group.member("b")::lead).get("first")).isEmpty();

            String other = group.except(chosen).getFirst();
            group.stop(other);
            group.start(other, new Listing("certificate", List.of(peer(chosen)), ids.get(chosen)));
            assertOneCatalog(group, chosen);
            assertThat(group.get("both")).isEqualTo(chosen);
        }
    }

    @Test
    void formerMembersWithTheRewrittenFileServeNothingWhileTheRecoveredCatalogIsDown() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("first", "kept");
            group.stop(group.names);
            group.start("heir");
            String id = group.admin().recover(List.of(peer("heir")), true).catalogId();
            group.put("second", "kept");
            group.stop("heir");

            for (String name : group.names) {
                group.start(name, new Listing("certificate", group.peers(), id));
            }
            group.assertStalls();

            group.start("heir");
            assertOneCatalog(group, "heir");
        }
    }

    /** The replaced catalog has been founded more often, and so has the higher serial. */
    @Test
    void aReplacedCatalogsCopyIsNeverTheSourceOfAFounding() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("early", "kept");
            group.stop("a");
            group.backUp("a");
            for (int start = 0; start < 4; start++) {
                group.start("a");
                group.put("first", "kept");
                group.put("both", "replaced");
                group.stop("a");
            }
            Path later = Files.move(group.folder("a").resolve("1"), root.resolve("later"));
            group.restore("a");
            group.start("a");
            group.recoverFromTheseDisks(group.peers());
            group.put("second", "kept");
            group.put("both", "recovered");
            group.stop("a");

            Files.move(
                    later,
                    Files.createDirectories(CopyFiles.aside(group, "a").resolve("5"))
                            .resolve("1"));
            group.start("a");

            assertOneCatalog(group, "a");
            assertThat(group.get("both")).isEqualTo("recovered");
        }
    }

    private static void recoverOn(TestGroup group, String node, String key) throws Exception {
        group.start(node);
        group.admin().recover(List.of(peer(node)), true);
        group.put(key, "kept");
    }

    /** Also waits until every other copy is gone. */
    private static void assertOneCatalog(TestGroup group, String... members) {
        awaitTrue(() -> group.runningNames().stream()
                .filter(name -> group.member(name).isMember())
                .toList()
                .equals(List.of(members)));
        awaitTrue(() -> group.member(group.leader()).members().size() == members.length);
        group.awaitNoLeftovers(group.runningNames());
        assertThat(group.get("first")).isEqualTo("kept");
        assertThat(group.get("second")).isEqualTo("kept");
    }
}
