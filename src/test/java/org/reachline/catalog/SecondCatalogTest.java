package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.transport.Peer;

/** Copies that have missed a change of members must not carry on as a catalog of their own. */
class SecondCatalogTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void membersThatKnowNoneOfTheirSuccessorsAreFound(int members) throws Exception {
        try (TestGroup group = new TestGroup(root, members)) {
            recoverOnNewNode(group);
            group.start("heir");
            TestGroup.promptAdmin(group.network.join("operator"), List.of(peer("new")))
                    .replace("new", peer("heir"));
            group.stop("new");

            group.start(group.names);

            awaitTrue(() ->
                    group.names.stream().noneMatch(name -> group.member(name).isMember()));
            assertThat(group.get("job")).isEqualTo("new");
            awaitTrue(() -> group.get("first").equals("merged"));
        }
    }

    @Test
    void aMemberWithTheNewConnectionFileNeedsNoCall() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            List<Peer> first = recoverOnNewNode(group);
            group.stop("new");
            group.start("heir");
            // A recovery by someone who has never heard of the first member leaves nobody who would call on it.
            List<Peer> successors = TestGroup.promptAdmin(group.network.join("operator"), first)
                    .recover(List.of(peer("heir")), true)
                    .members();

            group.start("a", successors);

            awaitTrue(() -> {
                assertThat(group.member("a").lead()).isEmpty();
                return !group.member("a").isMember();
            });
        }
    }

    @Test
    void replacedMembersDoNotHelpOneThatMissedItAndCanBeRecalled() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "old");
            group.awaitAllCaughtUp();
            group.stop("a");
            List<Peer> members = group.peers();
            for (String name : group.names) {
                group.start("new-" + name);
                members = TestGroup.promptAdmin(group.network.join("operator"), members)
                        .replace(name, peer("new-" + name));
            }
            awaitTrue(() -> !group.member("b").isMember() && !group.member("c").isMember());
            group.put("job", "new");

            group.start("a");
            group.assertNoLeadOn(List.of("a"));

            assertThat(group.member("b").isMember()).isFalse();
            TestGroup.promptAdmin(group.network.join("operator"), members).replace("new-b", peer("b"));
            awaitTrue(() -> !group.member("a").isMember());
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupOfTheOnlyMemberGivesWayOnceThereAreThree(boolean allRestart) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUpAndWrite(group);
            group.start(List.of("b", "c"));
            group.admin().add(peer("b"));
            group.admin().add(peer("c"));
            group.awaitAllCaughtUp();
            List<String> restarted = allRestart ? List.of("a", "b", "c") : List.of("a");
            group.stop(restarted);
            group.restore("a");

            group.start(restarted);

            awaitTrue(() -> group.member("a").members().size() == 3);
            assertThat(group.get("only-new")).isEqualTo("kept");
            assertThat(group.get("job")).isEqualTo("new");
        }
    }

    @Test
    void aRestoredOnlyMemberDoesNotLeadInATermAgain() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            backUpAndWrite(group);
            long lostTerm = await(() -> group.member("a").lead()).term();
            group.stop("a");
            group.restore("a");
            TestGroup.awaitClock(lostTerm);

            group.start("a");
            group.recoverFromTheseDisks(group.peers());

            assertThat(await(() -> group.member("a").lead()).term()).isGreaterThan(lostTerm);
        }
    }

    private static void backUpAndWrite(TestGroup group) throws IOException {
        group.put("job", "old");
        group.stop("a");
        group.backUp("a");
        group.start("a");
        group.put("job", "new");
        group.put("only-new", "kept");
    }

    private static List<Peer> recoverOnNewNode(TestGroup group) throws IOException, InterruptedException {
        group.put("job", "old");
        group.put("first", "merged");
        group.stop(group.names);
        group.start("new");
        List<Peer> successors =
                group.admin().recover(List.of(peer("new")), true).members();
        group.put("job", "new");
        return successors;
    }
}
