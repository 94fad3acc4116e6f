package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Folders;

/** A recovery tells what is the case, and changes nothing where none is needed. */
class RecoveryReportTest {
    @TempDir
    Path root;

    @Test
    void aLeaderThatOnlyTheCommandCannotReachStays() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.awaitAllCaughtUp();
            CatalogAdmin admin = group.admin();
            group.network.cut("operator", group.leader());

            assertThatThrownBy(() -> admin.recover(List.of(), false)).hasMessageContaining("needs no recovery");
        }
    }

    @Test
    void aFileThatNamesOnlyFormerMembersLeadsToThePresentOnes() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.replace("a", "b");
            awaitTrue(() -> !group.member("a").isMember());

            assertThatThrownBy(() -> group.admin().recover(List.of(peer("a")), false))
                    .isInstanceOfSatisfying(
                            MovedCatalogException.class,
                            moved -> assertThat(moved.members()).containsExactly(peer("b")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"members", "1/snapshots", "1/log"})
    void aFolderThatCannotBeOpenedIsNotTakenForAnEmptyOne(String part) throws IOException {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.put("job", "kept");
            group.awaitNoLeftovers(group.names);
            group.stop("a");
            Path closed = group.folder("a").resolve(part);
            Folders.deleteIfExists(closed);
            // A loop fails as wrong permissions do, but for root too.
            Files.createSymbolicLink(closed, closed);
            group.start("a");

            assertThatThrownBy(() -> group.admin().recover(List.of(), true))
                    .hasMessageContainingAll("cannot read their folders", closed.toString());
        }
    }

    @Test
    void aCopyThatCouldNotBeMergedIsNamed() throws Exception {
        try (TestGroup group = new TestGroup(root, 3)) {
            group.put("job", "kept");
            group.awaitAllCaughtUp();
            Roster roster = await(() -> group.standing("a")).roster();
            group.stop(group.names);
            group.wipe("b");
            CopyFiles.plant(group, "b", roster, Map.of("later", new byte[100]));
            TestGroup.flipByte(CopyFiles.named(group, "b", ".values"), 50);
            group.start(List.of("a", "b"));

            assertThat(group.admin().recover(List.of(), false).leftovers())
                    .extracting(Leftover::node)
                    .containsExactly("b");
        }
    }
}
