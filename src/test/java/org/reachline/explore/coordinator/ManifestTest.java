package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.transport.Peer;

class ManifestTest {
    @Test
    void halfAMillionFilesAreListedAsAFewRanges() {
        List<Peer> peers = IntStream.range(0, 400)
                .mapToObj(index -> new Peer("node-" + index, "10.0.1." + index, 7400, "machine-" + index))
                .toList();
        List<FileRange> ranges = new ArrayList<>();
        List<StoredFile> files = new ArrayList<>();
        for (int worker = 0; worker < peers.size(); worker++) {
            List<FileRange> log = new ArrayList<>();
            String prefix = CheckpointId.logPrefix(7, worker);
            for (int number = 0; number < 1_250; number++) {
                // Each worker's copies go to another node after a while.
                List<Peer> holders = List.of(peers.get(worker), peers.get((worker + 1 + number / 1_000) % 400));
                FileRange.append(log, prefix, holders);
                files.add(new StoredFile(prefix + number, holders));
            }
            ranges.addAll(log);
        }
        byte[] bytes = Manifest.empty(new byte[0]).withFiles(ranges, List.of()).toBytes();
        assertThat(ranges).hasSize(800);
        assertThat(bytes.length).isLessThan(32 << 10);
        assertThat(Manifest.read(bytes).files()).isEqualTo(files);
    }

    @Test
    void aRepairSkipsAnOwnersFilesOnlyIfThatNumberedItsShardsAlike() {
        Peer node = new Peer("node", "10.0.1.1", 7400, "machine");
        List<SearchParty> owners = List.of(new SearchParty(0, node), new SearchParty(1, node));
        CheckpointId checkpoint = new CheckpointId(1, 1);
        List<FileRange> files = new ArrayList<>();
        FileRange.append(files, checkpoint.snapshotPrefix(0), List.of(node));
        ShardMap inMemory = ShardMap.even(new byte[0], 2);
        ShardMap onDisk = ShardMap.even(new byte[] {7, 7}, 2);
        Function<ShardMap, Boolean> isRead = saving -> Manifest.empty(new byte[0])
                .savedBy(checkpoint, new WaveOrder.Assign(1, owners, saving))
                .index()
                .shardsOf(files.getFirst())
                .intersects(inMemory.shardsOf(1));

        assertThat(isRead.apply(inMemory)).isFalse();
        assertThat(isRead.apply(onDisk)).isTrue();
    }
}
