package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.OpenPaths;
import org.reachline.testing.ReleasedFiles;

final class ReplicatedStoreTest {
    private static final byte[] VALUE = {4, 5, 6};

    private final MemoryNetwork network = new MemoryNetwork();
    private final List<Peer> peers = new ArrayList<>();
    private final List<ReplicatedStore> stores = new ArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        stores.forEach(ReplicatedStore::close);
        network.close();
    }

    @Test
    void aValueOutlivesTheMachineThatWroteIt() {
        start("a", "a", "a", "b", "c");
        IntStream.range(0, 10).forEach(index -> stores.getFirst().put(key(index), VALUE));

        peers.subList(0, 3).forEach(peer -> network.leave(peer.name()));

        IntStream.range(0, 10)
                .forEach(index -> assertThat(stores.getLast().get(key(index))).contains(VALUE));
        assertThat(stores.getLast().get(key(10))).isEmpty();
    }

    @Test
    void aValueThatReachesOnlyOneMachineIsSeenByNobody() {
        start("a", "a", "b");
        network.leave("node2");

        stores.getFirst().put(key(0), VALUE);

        assertThat(stores.get(0).get(key(0))).isEmpty();
        assertThat(stores.get(1).get(key(0))).isEmpty();
    }

    @Test
    void noCallWaitsForADoubtedNodeThatStandsStill() {
        network.join("paused").serve(Topic.STORE, _ -> new CompletableFuture<>());
        Peer paused = MemoryNetwork.peer("paused");
        StoreNodes nodes = new StoreNodes(network.join("reader"), () -> List.of(paused));
        CompletableFuture<Optional<StoreRequest.Reply>> read =
                nodes.ask(paused, new StoreRequest.Get(key(0)), StoreRequest.Reply.class, Duration.ofHours(1));

        nodes.doubt(paused);

        assertThat(read).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(Optional.empty());
        assertThat(nodes.isSilent(paused)).isTrue();
    }

    @Test
    void onOneMachineTwoNodesSufficeAndADeadOneIsPassedOver() {
        start("a", "a", "a");
        network.leave("node2");

        IntStream.range(0, 10).forEach(index -> stores.getFirst().put(key(index), VALUE));

        IntStream.range(0, 10).forEach(index -> {
            assertThat(disk("node0").get(key(index))).contains(VALUE);
            assertThat(disk("node1").get(key(index))).contains(VALUE);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nodesThatCannotWriteArePassedOverByWritersAndReaders(int full) throws IOException {
        start("a", "b", "c", "d", "e");
        for (Peer peer : peers.subList(0, full)) {
            Files.createFile(folder.resolve(peer.name()));
        }
        IntStream.range(0, 40).forEach(index -> stores.getLast().put(key(index), VALUE));

        IntStream.range(0, 40).forEach(index -> {
            assertThat(peers)
                    .filteredOn(peer -> disk(peer.name()).get(key(index)).isPresent())
                    .hasSize(2);
            assertThat(stores.getFirst().get(key(index))).contains(VALUE);
        });
        assertThat(stores.getFirst().get(key(40))).isEmpty();
    }

    @Test
    void theNameOfAValueIsSyncedWhenItIsPublished() throws IOException {
        FolderStore disk = disk("node");
        disk.stage(key(0), VALUE, 1);
        Path syncs = folder.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            assertThat(disk.publish(key(0), 1)).isTrue();
            recording.dump(syncs);
        }
        assertThat(RecordingFile.readAllEvents(syncs))
                .extracting(event -> event.getString("path"))
                .contains(folder.resolve("node").toString());
    }

    @Test
    void onlyItsOwnerCanReadAValue() throws IOException {
        start("a");
        stores.getFirst().put(key(0), VALUE);
        assertThat(OpenPaths.below(folder.resolve("node0"))).allMatch(path -> path.endsWith("ledger"));
    }

    @Test
    void silentHoldersCostAMiss() {
        start("a", "b", "c");
        network.isolate("node0");

        assertThat(stores.getFirst().get(key(0))).isEmpty();
    }

    @Test
    void holdersThatAreBothSlowCostNoMiss() {
        start("a", "b");
        byte[] reply = Cbor.write(new StoreRequest.Reply(VALUE, false));
        for (Peer holder : peers) {
            network.leave(holder.name());
            network.join(holder)
                    .serve(
                            Topic.STORE,
                            _ -> new CompletableFuture<byte[]>()
                                    .completeOnTimeout(reply, 1_300, TimeUnit.MILLISECONDS));
        }
        stores.add(ReplicatedStore.start(network.join("reader"), disk("reader"), () -> peers));

        assertThat(stores.getLast().get(key(0))).contains(VALUE);
    }

    @Test
    void aLoneNodeStoresForItself() {
        start("a");
        stores.getFirst().put(key(0), VALUE);
        assertThat(stores.getFirst().get(key(0))).contains(VALUE);
    }

    @Test
    void nothingThatAReleasedVersionStoredIsServed() throws IOException {
        ReleasedFiles.unpack(folder);
        Path held = Files.move(folder.resolve("local/store"), folder.resolve("node0"));
        start("a", "b");

        try (DirectoryStream<Path> entries = Files.newDirectoryStream(held, "*.entry")) {
            assertThat(Lists.newArrayList(entries)).hasSize(8).allSatisfy(entry -> {
                ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(entry)).position(Integer.BYTES);
                byte[] key = new byte[bytes.getInt()];
                bytes.get(key);
                assertThat(stores).allMatch(store -> store.get(key).isEmpty());
            });
        }
    }

    @Test
    void aSearchCallsNoValueAbsentThatItsHoldersHave() {
        start("a", "b", "c", "d");
        assertThat(stores.getFirst().put(key(0), VALUE)).isTrue();
        List<Peer> homes = new StoreLayout(peers).homes(EntryNames.of(key(0)));
        Set<Peer> cutOff = ConcurrentHashMap.newKeySet();
        Store reader = outsider(cutOff);

        // One reader meets all cuts in turn, so it also suspects nodes that are back.
        for (Set<Peer> cut : Sets.powerSet(ImmutableSet.copyOf(peers))) {
            cutOff.clear();
            cutOff.addAll(cut);
            if (cut.containsAll(homes)) {
                assertThatThrownBy(() -> reader.search(key(0))).isInstanceOf(StoreUnreachableException.class);
            } else {
                assertThat(reader.search(key(0))).contains(VALUE);
            }
        }
        cutOff.clear();
        assertThat(reader.search(key(0))).contains(VALUE);
        assertThat(reader.search(key(1))).isEmpty();
    }

    @Test
    void aSearchFindsWhatAWriterHasPutBesideItsHomes() {
        start("a", "b", "c", "d", "e");

        assertThat(outsider(Set.copyOf(new StoreLayout(peers).homes(EntryNames.of(key(0)))))
                        .put(key(0), VALUE))
                .isTrue();

        assertThat(stores).allSatisfy(store -> assertThat(store.search(key(0))).contains(VALUE));
    }

    @Test
    void anUpdateDoesNotTakeSilenceForAnEmptyValue() {
        start("a", "b", "c", "d");
        stores.getFirst().put(key(0), VALUE);

        outsider(Set.copyOf(new StoreLayout(peers).homes(EntryNames.of(key(0)))))
                .update(key(0), old -> old.orElse(new byte[0]));

        assertThat(peers)
                .allSatisfy(peer ->
                        assertThat(disk(peer.name()).get(key(0)).orElse(VALUE)).isEqualTo(VALUE));
    }

    /** Starts a node that holds nothing, and whose requests to some others fail. */
    private Store outsider(Set<Peer> cutOff) {
        Transport links = network.join("outsider");
        Transport cut = Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> method.getName().equals("call") && cutOff.contains((Peer) arguments[0])
                        ? CompletableFuture.failedFuture(new IOException("no link"))
                        : method.invoke(links, arguments));
        stores.add(ReplicatedStore.start(cut, disk("outsider"), () -> peers));
        return stores.getLast();
    }

    private void start(String... machines) {
        for (String machine : machines) {
            Peer peer = new Peer("node" + peers.size(), "localhost", peers.size(), machine);
            peers.add(peer);
            stores.add(ReplicatedStore.start(network.join(peer), disk(peer.name()), () -> peers));
        }
    }

    private FolderStore disk(String node) {
        return new FolderStore(folder.resolve(node), FolderStore.DEFAULT_LIMIT_BYTES);
    }

    private static byte[] key(int index) {
        return new byte[] {(byte) index};
    }
}
