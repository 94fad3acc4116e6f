package org.reachline.catalog;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.MemoryFolder;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.leftover.LeftoverMerger;
import org.reachline.catalog.leftover.MergeReceipts;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Salvage;
import org.reachline.platform.transport.Transport;

/**
 * A node's part in the catalog with the merging of leftovers, as a real node has them. The merger adds the keys that the
 * catalog lacks. Thread-safe.
 */
final class TestNode implements AutoCloseable {
    /** A {@link History} must hold without any merging, and the catalog's own notes are never merged. */
    private static final Pattern NEVER_MERGED = Pattern.compile("(link|catalog)/.*");

    final CatalogMember member;

    private final LeftoverExchange exchange;
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile Catalog.@Nullable Lead serving;

    TestNode(Transport transport, Path folder, Listing listing, MemberTuning tuning, Optional<MemoryFolder> memory)
            throws IOException {
        member = CatalogMember.start(transport, folder, listing, tuning, memory);
        exchange = LeftoverExchange.start(transport, member.leftovers(), () -> false);
        Thread.ofPlatform().daemon().name("test-leader").start(this::collectInEachLead);
    }

    /** Returns the lead once it has merged the leftovers that it was offered at first. */
    Optional<Catalog.Lead> lead() {
        return member.lead().filter(lead -> lead.equals(serving));
    }

    @Override
    public void close() {
        closed.countDown();
        exchange.close();
        member.close();
    }

    private void collectInEachLead() {
        while (!Uninterruptibles.awaitUninterruptibly(closed, Duration.ofMillis(10))) {
            member.lead().filter(lead -> !lead.equals(serving)).ifPresent(lead -> {
                exchange.collect(new Union(lead), List.of(), lead.ended()).join();
                serving = lead;
            });
        }
    }

    private record Union(Catalog.Lead lead) implements LeftoverMerger {
        @Override
        public boolean recognizes(PagedTable leftover) throws IOException {
            Set<String> keys = Sets.filter(
                    leftover.fingerprints("").keySet(),
                    key -> !key.equals(Salvage.ACKNOWLEDGED) && !key.equals(Appointments.KEY));
            return keys.isEmpty() || !Collections.disjoint(keys, lead.sizes("").keySet());
        }

        @Override
        public Optional<String> merge(PagedTable leftover) throws IOException {
            HistoryGaps.noteThoseShownBy(leftover, lead).join();
            Set<String> held = lead.sizes("").keySet();
            for (String key : leftover.fingerprints("").keySet()) {
                if (!held.contains(key) && !NEVER_MERGED.matcher(key).matches()) {
                    lead.write(leftover.read(List.of(key)), Set.of()).join();
                }
            }
            lead.confirm().join();
            return Optional.empty();
        }

        @Override
        public MergeReceipts receipts() {
            return new StoredReceipts(lead);
        }
    }
}
