package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.Listing;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.ReleasedFiles;

/** An earlier release's recovery has left acknowledged results behind, on two nodes that are no longer members. */
@Timeout(120)
class ReleasedSetAsideTest {
    private static final List<String> NAMES = List.of("n1", "n2", "n3");

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "db93b1b, cluster.json", "6543d02, old-cluster.json", "22f48e5, cluster.json", "ca673bfc, old-cluster.json",
        "db93b1b, old-cluster.json", "6543d02, cluster.json", "22f48e5, old-cluster.json", "ca673bfc, cluster.json"
    })
    void theUpgradeServesThemBesideAllOthersAndDeletesTheCopies(String release, String fileOfFormerMembers)
            throws IOException {
        ReleasedFiles.unpack(release + "-set-aside.zip", root);
        Listing newFile = listing("cluster.json");
        Peer member = Iterables.getOnlyElement(newFile.members());
        List<Result> released = new ArrayList<>();
        for (Path file :
                Iterables.concat(Folders.list(root.resolve("served")), Folders.list(root.resolve("set-aside")))) {
            released.add(Json.read(Files.readAllBytes(file), Result.class));
        }
        JobTakingNode.Clients clients = new JobTakingNode.Clients();
        clients.active = false;

        Map<Peer, JobTakingNode> nodes = new HashMap<>();
        try (MemoryNetwork network = new MemoryNetwork()) {
            for (Peer node : listing("old-cluster.json").members()) {
                Listing file = node.equals(member) ? newFile : listing(fileOfFormerMembers);
                nodes.put(
                        node,
                        new JobTakingNode(network.join(node), folderOf(node.name()), file, Optional.empty(), clients));
            }
            Catalog.Lead lead = TestGroup.await(nodes.get(member)::confirmedLead);
            TestGroup.awaitTrue(() -> NAMES.stream().noneMatch(this::hasCopySetAside));

            JobLedger ledger = new JobLedger(lead, nodes.get(member), LedgerLimits.DEFAULT);
            assertThat(ledger.endedJobs()).isEqualTo(released.size()).isGreaterThanOrEqualTo(7);
            for (Result result : released) {
                JobRecord job = ledger.find(result.job()).orElseThrow().job();
                ReleasedFiles.assertIsAsReleased(ledger.endings().result(job).unpack(Result.class), result);
                assertThat(ledger.endings().otherEndRecords(job)).isEmpty();
                assertThat(ModelReader.read(ledger.spec(job).unpack().sources()).configurations())
                        .hasSize(1);
            }
            assertThat(clients.failures).isEmpty();
        } finally {
            nodes.values().forEach(JobTakingNode::close);
        }
    }

    private boolean hasCopySetAside(String name) {
        try {
            return !new CatalogFolder(folderOf(name)).shelved().isEmpty();
        } catch (IOException _) {
            return true; // It is being deleted.
        }
    }

    private Path folderOf(String name) {
        return root.resolve(name).resolve("catalog");
    }

    private Listing listing(String file) throws IOException {
        return ClusterFile.read(root.resolve(file)).listing();
    }
}
