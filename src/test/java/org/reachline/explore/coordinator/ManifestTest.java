package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.StoredFile;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;

class ManifestTest {
    @Test
    void halfAMillionFilesFitIntoOneMessage() {
        List<Peer> peers = IntStream.range(0, 400)
                .mapToObj(index -> new Peer("node-" + index, "10.0.1." + index, 7400, "machine-" + index))
                .toList();
        List<StoredFile> files = IntStream.range(0, 500_000)
                .mapToObj(index -> new StoredFile(
                        CheckpointId.logPrefix(7, index / 1250) + index % 1250,
                        List.of(peers.get(index / 1250), peers.get((index / 1250 + 1) % 400))))
                .toList();
        byte[] bytes = Manifest.empty(new byte[0]).withFiles(files, List.of()).toBytes();
        assertThat(bytes.length).isLessThan(Transport.MAX_PAYLOAD_BYTES / 16);
        assertThat(Manifest.read(bytes).files()).isEqualTo(files);
    }
}
