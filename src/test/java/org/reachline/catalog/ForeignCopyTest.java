package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Another cluster's copy counts for nothing, even if its list of members is newer. */
class ForeignCopyTest {
    private static final Map<String, byte[]> FOREIGN = Map.of("foreign", new byte[1]);

    @TempDir
    Path root;

    @Test
    void aWorkerOnItLeavesTheMembersAlone() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            startOnAForeignCopy(group, "worker");

            group.assertNoLeadOn(List.of("worker"));
            assertUntouched(group, "worker");
            assertThat(group.folder("worker").resolve("1")).isNotEmptyDirectory();
        }
    }

    @Test
    void aMemberOnItCountsAsEmptyAndKeepsIt() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop("c");
            group.wipe("c");
            startOnAForeignCopy(group, "c");

            group.awaitCaughtUp("c");
            group.stop(group.names);
            group.start(group.names);
            assertUntouched(group, "c");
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

            assertThat(group.admin().recover(List.of(), false).sources()).containsExactly(peer("b"));
            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.get("foreign")).isEqualTo("absent");
        }
    }

    @Test
    void theIdInTheFileTellsAChangeOfSecretFromAnotherClustersFoldersOnAllMembers() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : group.names) {
                group.start(name, new Listing("renewed certificate", group.peers(), "", "certificate"));
            }
            assertThat(group.get("job")).isEqualTo("kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);

            for (String name : group.names) {
                group.start(name, new Listing("another's certificate", group.peers(), "", "another's first"));
            }

            group.assertStalls();
            var _ = group.admin().recover(List.of(), false);
            assertThat(group.get("job"))
                    .as("once the operator has accepted them")
                    .isEqualTo("kept");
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
    void oneThatAnEarlierReleaseWroteForTheSameAddressesSupersedesNothing() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.stop(group.names);
            group.wipe("c");
            CopyFiles.plant(group, "c", foreignList(group.peers()), FOREIGN);
            CopyFiles.keepOnlyTheMembers(group, "c");

            group.start(group.names);

            assertThat(group.get("job")).isEqualTo("kept");
        }
    }

    /** Nothing ties the old disk to the catalog that was started empty. This is the manual's way back. */
    @Test
    void aDiskFromBeforeNewCredentialsAndAnEmptyStartIsMergedByRestoringIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("first", "kept");
            group.stop("a");
            group.backUp("a");
            group.wipe("a");
            Listing renewed = new Listing("renewed certificate", group.peers());
            group.start("a", renewed);
            group.admin().recover(List.of(), true);
            group.put("second", "kept");
            group.stop("a");
            Files.move(group.folder("a"), group.folder("further"));
            group.restore("a");
            group.start("a", renewed);
            String id = group.recoverFromTheseDisks(group.peers()).catalogId();
            group.start("further", new Listing(renewed.certificate(), group.peers(), id));
            awaitTrue(() ->
                    group.get("first").equals("kept") && group.get("second").equals("kept"));
        }
    }

    @Test
    void itIsListedAndMergedOnlyOnceTheOperatorAcceptsIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            startOnAForeignCopy(group, "worker");
            Leftover listed = awaitForeign(group, "worker");
            assertUntouched(group, "worker");

            assertThat(group.admin().accept(peer("worker"), listed.folder())).isEmpty();

            assertThat(group.get("foreign")).isNotEqualTo("absent");
            assertThat(group.member("a").members()).isEqualTo(group.peers());
        }
    }

    @Test
    void aMergedCopyThatStaysIsListedUntilTheOperatorDeletesIt() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            startOnAForeignCopy(group, "worker");
            assertThat(group.admin()
                            .accept(
                                    peer("worker"),
                                    awaitForeign(group, "worker").folder()))
                    .isEmpty();
            group.stop("worker");
            group.start("worker");

            Path folder =
                    Path.of(awaitListed(group, "worker", Leftover.State.MERGED).folder());

            assertThat(new Copy(folder).snapshots().read().get("foreign")).isPresent();
            Folders.deleteIfExists(folder);
            Transport asker = group.network.join("later asker");
            awaitTrue(() -> LeftoverExchange.ask(asker, List.of(peer("worker"))).isEmpty());
        }
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aMergedCopyThatStaysIsMergedAgainIntoARestoredCatalog(boolean holderRestarts) throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("first", "kept");
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.put("second", "kept");
            group.stop("a");
            Files.move(group.folder("a"), group.folder("further"));
            Listing renewed = new Listing("renewed certificate", group.peers());
            group.restore("a");
            group.start("a", renewed);
            group.recoverFromTheseDisks(group.peers());
            group.start("further", renewed);
            awaitListed(group, "further", Leftover.State.MERGED);
            assertThat(group.get("second")).isEqualTo("kept");

            group.stop(holderRestarts ? List.of("further", "a") : List.of("a"));
            group.restore("a");
            group.start("a", renewed);
            awaitTrue(() -> holderRestarts
                    || group.standing("a")
                            .filter(node -> !node.roster().lineage().id().isEmpty())
                            .isPresent());
            String id = group.recoverFromTheseDisks(group.peers()).catalogId();
            if (holderRestarts) {
                group.start("further", new Listing(renewed.certificate(), group.peers(), id));
            }

            awaitTrue(() -> group.get("second").equals("kept"));
        }
    }

    @Test
    void aMergedCopyThatStaysIsNotReadAgainByTheSameCatalog() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            startOnAForeignCopy(group, "worker");
            group.admin().accept(peer("worker"), awaitForeign(group, "worker").folder());
            Transport asker = group.network.join("later asker");
            Leftover merged = await(() -> LeftoverExchange.ask(asker, List.of(peer("worker"))).stream()
                    .filter(copy -> group.leads().values().stream()
                            .anyMatch(lead -> new StoredReceipts(lead).has(copy.handle())))
                    .findAny());

            group.stop("a");
            group.start("a");
            group.put("later job", "kept");

            assertThat(group.leads().values()).allMatch(lead -> new StoredReceipts(lead).has(merged.handle()));
            assertThat(Path.of(merged.folder())).isNotEmptyDirectory();
        }
    }

    @ParameterizedTest
    @CsvSource({"c, true", "worker, true", "worker, false"})
    void aDamagedLabelDoesNotMakeItThisClusters(String holder, boolean allRestart) throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            List<String> restarted = allRestart ? group.except(holder) : List.of();
            group.stop(restarted);
            group.stop(holder);
            group.wipe(holder);
            CopyFiles.plant(group, holder, foreignList(group.peers()), FOREIGN);
            Copy copy = new CatalogFolder(group.folder(holder)).current().getFirst();
            Files.createDirectories(
                    copy.log(copy.readLabel(TestGroup.listing(group.peers())).group()));
            TestGroup.flipByte(copy.folder().resolve("group"), 20);

            for (int start = 0; start < 2; start++) {
                group.stop(holder);
                group.start(holder);
                await(() -> group.standing(holder));
                group.start(start == 0 ? restarted : List.of());
                awaitForeign(group, holder);
                assertUntouched(group, holder);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"c, c", "b c, c", "b c, b c"})
    void inAChangeOfSecretNoCopyPrevailsUntilTheOperatorHasRemovedTheForeignOnes(String wiped, String foreign)
            throws Exception {
        Listing renewed = new Listing("renewed certificate", List.of(peer("a"), peer("b"), peer("c")));
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            group.stop(group.names);
            for (String name : List.of(wiped.split(" "))) {
                group.wipe(name);
            }
            List<String> holders = List.of(foreign.split(" "));
            for (String name : holders) {
                CopyFiles.plant(group, name, foreignList(group.peers()), FOREIGN);
            }
            for (String name : group.names.reversed()) {
                group.start(name, renewed);
            }

            group.assertStalls();
            assertThatThrownBy(() -> group.admin().recover(List.of(), false))
                    .hasMessageContaining("different clusters");
            for (String name : holders) {
                assertKeepsTheForeignCopy(group, name);
            }

            group.stop(holders);
            for (String name : holders) {
                group.wipe(name);
                group.start(name, renewed);
            }
            if (wiped.equals("b c")) {
                group.recoverFromTheseDisks(group.peers());
            }
            assertThat(group.get("job")).isEqualTo("kept");
            assertThat(group.get("foreign")).isEqualTo("absent");
        }
    }

    private static Leftover awaitForeign(TestGroup group, String holder) {
        return awaitListed(group, holder, Leftover.State.FOREIGN);
    }

    private static Leftover awaitListed(TestGroup group, String holder, Leftover.State state) {
        Transport asker = group.network.join("asker");
        return await(() -> LeftoverExchange.ask(asker, List.of(peer(holder))).stream()
                .filter(leftover -> leftover.state() == state)
                .findAny());
    }

    /** That cluster ran on the same machines, and was recovered onto this one. */
    static void startOnAForeignCopy(TestGroup group, String name) throws IOException {
        CopyFiles.plant(group, name, foreignList(List.of(peer(name))).having(group.peers()), FOREIGN);
        group.start(name);
    }

    private static Roster foreignList(List<Peer> members) {
        Group group = new Group(members);
        return CopyFiles.recoveredByEarlierRelease(group, Instant.now().plus(Duration.ofDays(1)))
                .knownBy(Set.of("another certificate"));
    }

    private static void assertUntouched(TestGroup group, String holder) throws IOException {
        assertThat(group.get("job")).isEqualTo("kept");
        assertThat(group.get("foreign")).isEqualTo("absent");
        assertThat(group.member(group.leader()).members()).isEqualTo(group.peers());
        group.awaitNoLeftovers(group.except(holder));
        awaitTrue(() -> group.leftovers(holder).size() <= 1);
        assertKeepsTheForeignCopy(group, holder);
    }

    private static void assertKeepsTheForeignCopy(TestGroup group, String holder) throws IOException {
        CatalogFolder folder = new CatalogFolder(group.folder(holder));
        assertThat(Stream.concat(folder.current().stream(), folder.shelved().stream()))
                .anySatisfy(copy ->
                        assertThat(copy.snapshots().read().get("foreign")).isPresent());
    }
}
