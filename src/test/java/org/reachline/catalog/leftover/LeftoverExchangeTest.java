package org.reachline.catalog.leftover;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Snapshots;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

/** A holder and a leader, with copies that are only tables and a catalog that is only a map. */
@Timeout(120)
class LeftoverExchangeTest {
    private static final Peer LEADER = MemoryNetwork.peer("leader");
    private static final Peer HOLDER = MemoryNetwork.peer("holder");
    private static final Copy COPY = new Copy(Path.of("set-aside/1/1"));

    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<Copy, Table> held = new ConcurrentHashMap<>();
    private final Map<String, byte[]> catalog = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> leadEnded = new CompletableFuture<>();
    private volatile BooleanSupplier isSettingAside = () -> false;
    private volatile BooleanSupplier followsAnother = () -> false;
    private final LeftoverExchange holder = start(HOLDER, held, Set.of(LEADER));
    private final LeftoverExchange leader = start(LEADER, Map.of(), Set.of(LEADER, HOLDER));

    /** All copies here are labelled as the catalog's own. */
    private interface OwnMerger extends LeftoverMerger {
        @Override
        default boolean recognizes(PagedTable leftover) {
            return false;
        }

        @Override
        default MergeReceipts receipts() {
            throw new AssertionError("no copy is retired");
        }
    }

    @AfterEach
    void close() {
        leadEnded.complete(null);
        holder.close();
        leader.close();
        network.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderWaitsForACopyThatIsStillBeingSetAside(boolean hasFollowedAnother) throws IOException {
        AtomicInteger looks = new AtomicInteger();
        followsAnother = () -> looks.incrementAndGet() == 1 && hasFollowedAnother;
        awaitTrue(() -> looks.get() > 1);
        Table late = tableOf(Map.of("key", new byte[1]));
        AtomicInteger offersLeft = new AtomicInteger(20);
        isSettingAside = () -> {
            if (offersLeft.decrementAndGet() > 0) {
                return true;
            }
            held.put(COPY, late);
            return false;
        };

        leader.collect((OwnMerger) this::union, List.of(LEADER, HOLDER), leadEnded)
                .join();

        assertThat(catalog).containsOnlyKeys("key");
    }

    @Test
    void aNewLeaderHasAllOfALargeCopyBeforeItServesAndTheHolderThenDeletesIt() throws IOException {
        Map<String, byte[]> contents = new HashMap<>();
        IntStream.range(0, 60_000).forEach(key -> contents.put("small/" + key, Ints.toByteArray(key)));
        IntStream.range(0, 3).forEach(key -> contents.put("large/" + key, new byte[5 << 20]));
        held.put(COPY, tableOf(contents));

        leader.collect((OwnMerger) this::union, List.of(LEADER, HOLDER), leadEnded)
                .join();

        assertThat(tableOf(catalog).fingerprints(""))
                .isEqualTo(tableOf(contents).fingerprints(""));
        awaitTrue(() -> held.isEmpty() && leader.known().isEmpty());
    }

    @Test
    void aCopyThatTurnsUpLaterOnANodeThatTheLeaderDoesNotKnowIsMergedToo() throws IOException {
        leader.collect((OwnMerger) this::union, List.of(LEADER), leadEnded).join();
        Map<Copy, Table> strangers = new ConcurrentHashMap<>(Map.of(COPY, tableOf(Map.of("key", new byte[1]))));
        try (LeftoverExchange _ = start(MemoryNetwork.peer("stranger"), strangers, Set.of(LEADER))) {
            awaitTrue(strangers::isEmpty);
        }
        assertThat(catalog).containsOnlyKeys("key");
    }

    @Test
    void aCopyWhoseMergeFailsOrIsIncompleteStaysAndIsListed() throws IOException {
        Copy failing = new Copy(Path.of("set-aside/2/1"));
        held.put(COPY, tableOf(Map.of("odd", new byte[1])));
        held.put(failing, tableOf(Map.of("large", new byte[1])));

        leader.collect(
                        (OwnMerger) leftover -> Optional.of(leftover.readIfWhole("odd")
                                .map(_ -> "an odd job")
                                .orElseThrow(() -> new IOException("no room"))),
                        List.of(LEADER, HOLDER),
                        leadEnded)
                .join();

        awaitTrue(() -> leader.known().stream().noneMatch(leftover -> leftover.state() == Leftover.State.WAITING));
        assertThat(leader.known())
                .extracting(Leftover::state, Leftover::cause)
                .containsExactlyInAnyOrder(
                        tuple(Leftover.State.KEPT, "an odd job"), tuple(Leftover.State.STUCK, "no room"));
        assertThat(held).hasSize(2);
    }

    @Test
    void aFolderThatComesToHoldAnotherCopyDuringAMergeIsNotDeletedForIt() throws IOException {
        held.put(COPY, tableOf(Map.of("first", new byte[1])));
        Table second = tableOf(Map.of("second", new byte[1]));

        leader.collect(
                        (OwnMerger) leftover -> {
                            Optional<String> outcome = union(leftover);
                            held.put(COPY, second);
                            return outcome;
                        },
                        List.of(LEADER, HOLDER),
                        leadEnded)
                .join();

        awaitTrue(held::isEmpty);
        assertThat(catalog).containsOnlyKeys("first", "second");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, SkimmedTable.MOST_VALUES_COMPARED})
    void aValueWithTheFingerprintOfAnotherIsNotTakenForIt(int equalValues) throws IOException {
        byte[] own = new byte[5];
        byte[] twin = HexFormat.of().parseHex("f176ec0501"); // The checksum's polynomial
        assertThat(Table.fingerprint(twin)).isEqualTo(Table.fingerprint(own));
        IntStream.range(0, equalValues).forEach(key -> catalog.put("equal/" + key, own));
        catalog.put("key", twin);
        held.put(COPY, tableOf(catalog));
        catalog.put("key", own);

        leader.collect((OwnMerger) this::union, List.of(LEADER, HOLDER), leadEnded)
                .join();

        awaitTrue(held::isEmpty);
        assertThat(catalog.get("key")).isEqualTo(twin);
    }

    private Optional<String> union(PagedTable leftover) throws IOException {
        catalog.putAll(leftover.read(leftover.differing("", key -> Optional.ofNullable(catalog.get(key)))));
        return Optional.empty();
    }

    private static Table tableOf(Map<String, byte[]> contents) throws IOException {
        Table table = new Snapshots(Path.of("unused")).newTable(Position.NONE, 0);
        table.apply(Changes.encode(contents, Set.of()), 0);
        return table;
    }

    private static void awaitTrue(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            LockSupport.parkNanos(10_000_000);
        }
    }

    private LeftoverExchange start(Peer node, Map<Copy, Table> tables, Set<Peer> nodes) {
        LeftoverCopies copies = new LeftoverCopies() {
            @Override
            public boolean isStillNeeded(Copy copy) {
                return false;
            }

            @Override
            public Lineage lineage() {
                return Lineage.FIRST;
            }

            @Override
            public List<Copy> list() {
                return List.copyOf(tables.keySet());
            }

            @Override
            public Map<String, Path> retired() {
                return Map.of();
            }

            @Override
            public void reopen(String name) {
                throw new AssertionError("no copy is retired");
            }

            @Override
            public boolean isAboutToGrow() {
                return node.equals(HOLDER) && isSettingAside.getAsBoolean();
            }

            @Override
            public boolean isSurelyOwn(Copy copy) {
                return true;
            }

            @Override
            public Table open(Copy copy) {
                return requireNonNull(tables.get(copy));
            }

            @Override
            public void release(Copy copy, String name) {
                tables.remove(copy);
            }

            @Override
            public Set<Peer> nodes() {
                return nodes;
            }
        };
        return LeftoverExchange.start(
                network.join(node), copies, () -> node.equals(LEADER) && followsAnother.getAsBoolean());
    }
}
