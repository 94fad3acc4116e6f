package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.leftover.RemotePagedTable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Topic;
import org.reachline.testing.MemoryNetwork;

/** A member that borrows a copy holds up a founding, so it must not wait for an answer that cannot come. */
@Timeout(120)
class SeedingTest {
    private final MemoryNetwork network = new MemoryNetwork();
    private final AtomicInteger calls = new AtomicInteger();

    @Test
    void aMemberThatDoubtsTheCopyThatItOfferedDoesNotBorrowItFromItself(@TempDir Path root) throws IOException {
        Listing listing = TestGroup.listing(List.of(peer("a")));
        CatalogMember.form(root, listing);
        Seat seat = new Seat(listing);
        LocalCopyManager copies = new LocalCopyManager(
                peer("a"), new CatalogFolder(root), seat, new Notebook(Optional.empty(), "", peer("a"), root));
        copies.load();
        Roster roster = seat.roster().orElseThrow();
        CopySummary offered = copies.inspect(roster).getFirst().copy();
        CatalogRequest.Start start = new CatalogRequest.Start(
                new GroupId(1, 1), roster, 1, Group.addressOf(peer("a")), offered, CatalogRequest.Start.Past.WHOLE);
        try (network) {
            PagedTable loan = loanOf(0);
            copies.doubtAll();

            assertThatThrownBy(() -> copies.seed(start, loan)).hasMessageContaining("read again");
            assertThat(calls).hasValue(0);

            var _ = copies.inspect(roster);
            var _ = copies.seed(start, loan);
            assertThat(copies.currentOf(start.group())).isPresent();
        }
    }

    @Test
    void aLostCallToTheLenderIsRepeated() throws IOException {
        try (network) {
            assertThat(loanOf(1).fingerprints("")).containsOnlyKeys("job");
        }
    }

    /** Returns a table whose lender never answers its first calls. */
    private PagedTable loanOf(int lostCalls) {
        byte[] page = Cbor.write(new FingerprintPage(new TreeMap<>(Map.of("job", 1L)), true));
        network.join("a")
                .serve(
                        Topic.CATALOG,
                        _ -> calls.getAndIncrement() < lostCalls
                                ? new CompletableFuture<>()
                                : CompletableFuture.completedFuture(page));
        return new RemotePagedTable(
                network.join("borrower"),
                peer("a"),
                (prefix, after) -> new CatalogRequest.ListKeys(0, prefix, after),
                keys -> new CatalogRequest.ReadValues(0, keys));
    }
}
