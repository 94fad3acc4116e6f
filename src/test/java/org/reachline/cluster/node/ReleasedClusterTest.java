package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.CatalogMember;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.ReleasedFiles;

/** Opens the connection file and the catalog that a released version left. */
@Timeout(120)
class ReleasedClusterTest {
    private static final Peer MEMBER = new Peer("node-1", "127.0.0.1", 25851, "vm");

    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws IOException {
        ReleasedFiles.unpack(folder);
    }

    @Test
    void theConnectionFileGivesItsMembersAndAUsableKey() throws IOException {
        ClusterFile cluster = ClusterFile.read(folder.resolve("cluster.json"));

        assertThat(cluster.catalog()).containsExactly(MEMBER);
        assertThat(cluster.credentials().secret()).hasSize(64);
        new NettyTransport(MEMBER, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), cluster.credentials())
                .close();
    }

    @Test
    void theCatalogKeepsTheModelsAndResultsOfItsSnapshotAndItsLog() throws IOException, InterruptedException {
        // The catalog names its member's port, which may be taken here, so no socket is used.
        try (MemoryNetwork network = new MemoryNetwork()) {
            Transport transport = network.join(MEMBER);
            try (CatalogMember catalog = CatalogMember.start(
                            transport,
                            folder.resolve("node/catalog"),
                            new Listing("certificate", List.of(MEMBER)),
                            MemberTuning.DEFAULT,
                            Optional.empty());
                    EventLoop loop = new EventLoop(transport)) {
                while (catalog.lead().isEmpty()) {
                    Thread.sleep(50);
                }
                JobLedger ledger = new JobLedger(catalog.lead().orElseThrow(), loop, LedgerLimits.DEFAULT);

                assertThat(ledger.endedJobs()).isEqualTo(8);
                assertHolds(ledger, "result-in-snapshot.json");
                assertHolds(ledger, "result-in-log.json");
            }
        }
    }

    private void assertHolds(JobLedger ledger, String resultFile) throws IOException {
        Result released = Json.read(Files.readAllBytes(folder.resolve(resultFile)), Result.class);
        JobRecord job = ledger.find(released.job()).orElseThrow().job();

        assertThat(job.owner()).isEqualTo("ada");
        Result shown = ledger.endings().result(job).unpack(Result.class);
        assertThat(ledger.endings().endRecord(job).verdicts().unpack(JobOutline.class))
                .isEqualTo(JobOutline.of(shown, null));
        ReleasedFiles.assertIsAsReleased(shown, released);
        assertThat(ModelReader.parse(ledger.spec(job).unpack().sources())
                        .model()
                        .configurations())
                .hasSize(2);
    }
}
