package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.disk.Seed;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;

/** A member that cannot make its next copy offers the current one for a merge, where it lies. */
class AbandonedCopyTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMergeDeletesNoCopyThatAGroupCanRunOn(boolean nextTryComesFirst, @TempDir Path root) throws IOException {
        Listing listing = TestGroup.listing(List.of(peer("a")));
        CopyLabel label = new CopyLabel(
                new GroupId(1, 1), Roster.first(new Group(listing.members())).knownBy(Set.of(listing.certificate())));
        CatalogFolder folder = new CatalogFolder(root);
        Copy copy = folder.create(label, Seed::writeEmpty);
        Seat seat = new Seat(listing);
        LocalCopyManager copies =
                new LocalCopyManager(peer("a"), folder, seat, new Notebook(Optional.empty(), "", peer("a"), root));
        copies.load();
        LocalLeftovers leftovers = new LocalLeftovers(copies, seat, TestGroup.QUICK.checkEvery());
        assertThat(leftovers.list()).isEmpty();

        assertThatThrownBy(() -> copies.create(label, _ -> {
                    throw new IOException("the lender does not answer");
                }))
                .hasMessageContaining("lender");
        assertThat(copies.currentOf(label.group())).isEmpty();
        leftovers.release(copy, "name");
        assertThat(leftovers.list()).as("the copy that was not read").containsExactly(copy);

        var _ = leftovers.open(copy);
        if (nextTryComesFirst) {
            var _ = copies.create(label, Seed::writeEmpty);
        }
        leftovers.release(copy, "name");

        assertThat(folder.current()).hasSize(nextTryComesFirst ? 1 : 0).hasSameSizeAs(folder.shelved());
    }

    /** The member cannot seed the new group, so its old copy is a leftover that the leader merges. */
    @Test
    void aMemberWithAFullDiskKeepsItsOnlyCopySoThatAnotherDiskMayStillBeLost(@TempDir Path root) throws IOException {
        try (FaultyDisks disks = new FaultyDisks(root, new SplittableRandom(1));
                TestGroup group = new TestGroup(root, 3)) {
            group.put("early", "kept");
            group.awaitAllCaughtUp();
            group.awaitNoLeftovers(group.names);
            group.stop("b");
            group.put("job", "kept");
            group.stop(group.names);
            disks.fail(List.of("b"), Set.of(FaultyDisks.Operation.WRITE), 1);
            group.start(group.names);
            group.put("late", "kept");
            LockSupport.parkNanos(Duration.ofSeconds(3).toNanos());

            group.stop(group.names);
            disks.mend();
            group.wipe("a");
            group.start(group.names);

            assertThat(group.get("late")).isEqualTo("kept");
            group.awaitNoLeftovers(group.names);
        }
    }
}
