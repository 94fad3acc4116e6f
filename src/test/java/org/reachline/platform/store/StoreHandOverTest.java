package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.platform.store.StoreRequest.Offered;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

/** Nodes come and go. Their clock stands still until a test lets time pass, and until then no value is copied. */
@Timeout(120)
final class StoreHandOverTest {
    private static final int VALUES = 40;
    private static final int PIECE_BYTES = 10;

    private final MemoryNetwork network = new MemoryNetwork();
    private final List<Peer> peers = new CopyOnWriteArrayList<>();
    private final Map<Peer, ReplicatedStore> stores = new HashMap<>();
    private final AtomicLong nanos = new AtomicLong();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        stores.values().forEach(ReplicatedStore::close);
        network.close();
    }

    @Test
    void valuesAreFoundAfterGrowthBeforeAnyIsCopied() throws InterruptedException {
        startWithValues(4);
        List<Peer> first = List.copyOf(peers);

        start(36);

        Store reader = stores.get(peers.getLast());
        await(Duration.ZERO, index -> reader.getLatest(key(index)).isPresent());
        assertThat(indexes()).allSatisfy(index -> assertThat(holders(index)).isSubsetOf(first));
    }

    @Test
    void valuesFollowTheNodesUntilNoneOfTheFirstIsLeft() throws InterruptedException {
        startWithValues(3);
        List<Peer> first = List.copyOf(peers);

        start(5);
        peers.removeAll(first);
        await(Duration.ofSeconds(1), this::isAtHome);

        first.forEach(peer -> network.leave(peer.name()));
        Store reader = stores.get(peers.getLast());
        assertThat(indexes())
                .allSatisfy(index -> assertThat(reader.get(key(index))).contains(value(index)));
    }

    @Test
    void nodesThatAllLeaveAtOnceHandEveryValueToThoseThatStay() throws InterruptedException {
        startWithValues(6);
        List<Peer> first = List.copyOf(peers);
        first.forEach(peer -> stores.get(peer).beginToLeave());
        start(2);
        peers.removeAll(first);
        await(
                Duration.ZERO,
                _ -> first.stream().allMatch(peer -> stores.get(peer).isHandedOver()));
        first.forEach(peer -> network.leave(peer.name()));

        assertThat(indexes()).allSatisfy(index -> assertThat(holders(index)).isNotEmpty());
    }

    @Test
    void aNodeThatLeavesAloneCopiesNothingAndTheLastOnesDoNotWait() throws InterruptedException {
        startWithValues(4);
        ReplicatedStore first = stores.get(peers.getFirst());
        first.beginToLeave();
        await(Duration.ZERO, _ -> first.isHandedOver());
        assertThat(indexes()).allSatisfy(index -> assertThat(holders(index)).hasSize(2));

        stores.values().forEach(ReplicatedStore::beginToLeave);
        peers.clear();
        await(Duration.ZERO, _ -> stores.values().stream().allMatch(ReplicatedStore::isHandedOver));
    }

    @Test
    void aLeavingNodeAwaitsAStayingOneThatIsSilentForAWhile() throws InterruptedException {
        startWithValues(1);
        ReplicatedStore leaving = stores.get(peers.getFirst());
        start(1);
        peers.removeFirst();
        network.isolate(peers.getFirst().name());

        leaving.beginToLeave();
        // An offer is given up after 2 s.
        Thread.sleep(Duration.ofSeconds(3));
        network.heal();
        await(Duration.ZERO, _ -> leaving.isHandedOver());

        assertThat(indexes()).allSatisfy(index -> assertThat(holders(index)).isNotEmpty());
    }

    @Test
    void valuesGetTheirSecondCopyAgainAfterEachLoss() throws InterruptedException {
        startWithValues(6);

        while (peers.size() > 2) {
            network.leave(peers.removeFirst().name());
            await(Duration.ofSeconds(1), this::isAtHome);
        }

        assertThat(indexes()).allSatisfy(index -> assertThat(holders(index)).hasSize(2));
    }

    @Test
    void aDiskThatIsWipedUnseenIsFilledAgain() throws Exception {
        startWithValues(3);

        Folders.deleteIfExists(folder.resolve(peers.getFirst().name()));

        await(OutgoingOffers.FULL_ROUND, this::isAtHome);
    }

    @Test
    void aNewNodeThatCannotWriteIsPassedOver() throws Exception {
        startWithValues(2);
        Files.createFile(folder.resolve("node2"));

        start(2);
        network.leave(peers.removeFirst().name());

        await(Duration.ofSeconds(1), index -> holders(index).size() == 2);
    }

    @Test
    void onlyThePiecesOfLargeValuesSpreadOverAllNodes() {
        List<Peer> many = IntStream.range(0, 400)
                .mapToObj(index -> MemoryNetwork.peer("node" + index))
                .toList();
        StoreLayout layout = new StoreLayout(many);
        Multiset<Peer> small = HashMultiset.create();
        Multiset<Peer> pieces = HashMultiset.create();

        for (int index = 0; index < 20_000; index++) {
            small.addAll(layout.homes(EntryNames.of(key(index))));
            pieces.addAll(layout.homes(EntryNames.of(EntryNames.pieceKey(key(index)))));
        }

        assertThat(small.elementSet()).hasSize(32);
        assertThat(many).allSatisfy(peer -> assertThat(pieces.count(peer)).isBetween(60, 140));
    }

    @Test
    void aLargeValueIsWholeOrMissingWhileItsPiecesMove() throws InterruptedException {
        start(3);
        byte[] large = new byte[200 * PIECE_BYTES];
        new Random(1).nextBytes(large);
        new PiecewiseStore(stores.get(peers.getFirst()), PIECE_BYTES).put(key(0), large);
        List<Peer> first = List.copyOf(peers);

        start(45);
        peers.removeAll(first);
        Store reader = new PiecewiseStore(stores.get(peers.getLast()), PIECE_BYTES);
        while (peers.stream().mapToInt(peer -> disk(peer).list().size()).sum() < 2 * 200) {
            reader.get(key(0)).ifPresent(read -> assertThat(read).isEqualTo(large));
            pass(Duration.ofSeconds(1));
        }

        first.forEach(peer -> network.leave(peer.name()));
        assertThat(new PiecewiseStore(stores.get(peers.getFirst()), PIECE_BYTES).get(key(0)))
                .contains(large);
        assertThat(peers).filteredOn(peer -> !disk(peer).list().isEmpty()).hasSizeGreaterThan(32);
    }

    @Test
    void aCopyThatIsPartialOrLateIsNotTaken() {
        FolderStore source = new FolderStore(folder.resolve("source"), 1 << 20);
        FolderStore home = new FolderStore(folder.resolve("home"), 1 << 20);
        source.put(key(0), value(0));
        Offered offered = source.list().getFirst();
        byte[] entry = source.export(offered.name()).orElseThrow();

        for (int length = 0; length < entry.length; length++) {
            assertThat(home.adopt(offered, Arrays.copyOf(entry, length))).isFalse();
        }
        home.put(key(0), value(1));
        home.adopt(offered, entry);

        assertThat(home.get(key(0))).contains(value(1));
    }

    @Test
    void aSurplusCopyIsEvictedFirstAndWhatIsOlderThanTheEvictedIsDeclined() {
        FolderStore small = new FolderStore(folder, 16 * 4096);
        IntStream.range(0, 12).forEach(index -> small.put(key(index), value(index)));
        small.evictFirst(EntryNames.of(key(11)));

        for (int index = 12; small.holds(EntryNames.of(key(0))); index++) {
            small.put(key(index), value(index));
        }

        assertThat(small.holds(EntryNames.of(key(11)))).isFalse();
        assertThat(small.holds(EntryNames.of(key(10)))).isTrue();
        assertThat(small.wouldKeep(new Offered("", Duration.ofHours(1).toMillis())))
                .isFalse();
        assertThat(small.wouldKeep(new Offered("", 0))).isTrue();
    }

    private void startWithValues(int nodes) {
        start(nodes);
        indexes().forEach(index -> stores.get(peers.getFirst()).put(key(index), value(index)));
    }

    private void start(int nodes) {
        Ticker clock = new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        };
        List<Peer> started = IntStream.range(stores.size(), stores.size() + nodes)
                .mapToObj(index -> MemoryNetwork.peer("node" + index))
                .toList();
        started.forEach(peer -> stores.put(
                peer, ReplicatedStore.start(network.join(peer), disk(peer), () -> List.copyOf(peers), clock)));
        peers.addAll(started);
    }

    /** Lets time pass in steps until something holds of each value. */
    private void await(Duration step, Predicate<Integer> holds) throws InterruptedException {
        while (!indexes().stream().allMatch(holds)) {
            pass(step);
        }
    }

    private void pass(Duration time) throws InterruptedException {
        nanos.addAndGet(time.toNanos());
        Thread.sleep(50);
    }

    private boolean isAtHome(int index) {
        return holders(index).containsAll(new StoreLayout(peers).homes(EntryNames.of(key(index))));
    }

    private List<Peer> holders(int index) {
        return peers.stream()
                .filter(peer -> disk(peer).holds(EntryNames.of(key(index))))
                .toList();
    }

    private FolderStore disk(Peer node) {
        return new FolderStore(folder.resolve(node.name()), FolderStore.DEFAULT_LIMIT_BYTES);
    }

    private static List<Integer> indexes() {
        return IntStream.range(0, VALUES).boxed().toList();
    }

    private static byte[] key(int index) {
        return Ints.toByteArray(index);
    }

    private static byte[] value(int index) {
        return Longs.toByteArray(index);
    }
}
