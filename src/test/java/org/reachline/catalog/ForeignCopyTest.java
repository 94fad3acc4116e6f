package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/** Another cluster's copy counts for nothing, even if it is of a later generation. */
class ForeignCopyTest {
    @TempDir
    Path root;

    @Test
    void aWorkerOnItLeavesTheMembersAlone() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            startOnAForeignCopy(group, "worker");

            group.assertNoLeadOn(List.of("worker"));

            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.names)
                    .allSatisfy(name -> assertThat(CopyFiles.aside(group, name)).doesNotExist());
        }
    }

    @Test
    void aMemberOnItCountsAsDownAndKeepsIt() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("c");
            group.wipe("c");
            startOnAForeignCopy(group, "c");

            group.assertNoLeadOn(List.of("c"));

            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.names)
                    .allSatisfy(name -> assertThat(CopyFiles.aside(group, name)).doesNotExist());
        }
    }

    @Test
    void aNodeOnItIsNotCalledSilent() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            startOnAForeignCopy(group, "worker");
            await(() -> group.standing("worker"));

            assertThatThrownBy(() -> group.admin().recover(List.of(peer("worker")), false))
                    .hasMessageContainingAll("worker answers at", "may be another cluster's");
        }
    }

    @Test
    void itIsNotRecoveredFrom() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            group.wipe("a");
            startOnAForeignCopy(group, "a");
            group.start("b");
            await(() -> group.standing("b"));

            assertThat(group.admin().recover(List.of(), false).members()).containsExactly(peer("b"));
            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    @Test
    void newCredentialsMakeNoCopyForeign() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            Listing renewed = new Listing("renewed certificate", group.peers());
            for (boolean formedAgain : List.of(false, true)) {
                group.stop(group.names);
                group.wipe("a");
                if (formedAgain) {
                    CatalogMember.form(group.folder("a"), renewed);
                }
                for (String name : group.names) {
                    group.start(name, renewed);
                }
                assertThat(group.get("job")).isEqualTo("kept");
                awaitTrue(() -> group.names.stream()
                        .map(name -> await(() -> group.standing(name)).roster())
                        .allMatch(roster -> roster.certificates().contains(renewed.certificate())));
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "earlier releases did not store whose a copy is",
            withExceptions = AssertionFailedError.class)
    void oneThatAnEarlierReleaseWroteForTheSameAddressesSupersedesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            group.wipe("c");
            CatalogFolder folder = new CatalogFolder(group.folder("c"));
            folder.seed(
                    Roster.first(
                            new Group(1_000_000, group.peers()), new Listing("another certificate", group.peers())),
                    folder.emptyTable());
            CopyFiles.keepOnlyTheMembers(group, "c");

            group.start(group.names);

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    /** That cluster ran on the same machines, and was recovered onto this one. */
    static void startOnAForeignCopy(TestGroup group, String name) throws IOException {
        List<Peer> members = List.of(peer(name));
        CatalogFolder folder = new CatalogFolder(group.folder(name));
        folder.seed(
                Roster.first(new Group(1_000_000, members), new Listing("another certificate", group.peers())),
                folder.emptyTable());
        group.start(name);
    }
}
