package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.testing.MemoryNetwork;

/** Holds the keeper to the steps that {@link RestartPermitModelTest} shows to be needed. */
class PermitKeeperTest {
    private static final Group MEMBERS = new Group(
            Stream.of("a", "b", "c", "v", "w").map(MemoryNetwork::peer).toList());

    @Test
    void aPermitIsGrantedAndEndedInTwoWritesEach() {
        try (MemoryNetwork network = new MemoryNetwork()) {
            RecordingLead lead = new RecordingLead();
            PermitKeeper keeper = new PermitKeeper(network.join("a"), lead, "");

            Appointments grown = new Appointments("", Set.of("v", "w"), List.of());
            keeper.review(
                    MEMBERS,
                    new MemberPlan(MEMBERS, grown, "a", Set.of(), Set.of(), Set.of(), List.of()),
                    true,
                    Reach.NONE);
            keeper.withdraw();

            assertThat(lead.written)
                    .map(value -> RestartPermit.of(value, "").map(permit -> permit.allowsFoundingOf(MEMBERS)))
                    .containsExactly(Optional.of(false), Optional.of(true), Optional.of(false), Optional.empty());
        }
    }

    /** Holds only the permit. */
    private static final class RecordingLead implements Catalog.Lead {
        final List<Optional<byte[]>> written = new ArrayList<>();

        @Override
        public Optional<byte[]> get(String key) {
            return written.isEmpty() ? Optional.empty() : written.getLast();
        }

        @Override
        public CompletableFuture<Void> write(Map<String, byte[]> puts, Set<String> deletes) {
            written.add(Optional.ofNullable(puts.get(RestartPermit.KEY)));
            return confirm();
        }

        @Override
        public CompletableFuture<Void> confirm() {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public long term() {
            return 1;
        }

        @Override
        public CompletableFuture<Void> ended() {
            return new CompletableFuture<>();
        }

        @Override
        public SortedMap<String, byte[]> scan(String prefix) {
            throw new UnsupportedOperationException();
        }

        @Override
        public SortedMap<String, Integer> sizes(String prefix) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long freeBytes() {
            return Long.MAX_VALUE;
        }
    }
}
