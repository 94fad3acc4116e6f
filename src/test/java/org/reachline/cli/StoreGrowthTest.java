package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.store.Folders;
import org.reachline.testing.ReservedPorts;

/** Stored results on node processes, while the cluster grows and then loses nodes for good. */
@Timeout(900)
class StoreGrowthTest {
    private static final int MODES = 24;

    private final int firstPort = ReservedPorts.take(14);

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws Exception {
        reachline("cluster", "down", "--data", "cluster").expect(0);
    }

    @Test
    void noResultIsComputedAgain() throws Exception {
        Files.writeString(folder.resolve("line.tnces"), line());
        up(3);
        assertThat(reusedConfigurations()).isZero();
        // Results are stored in the background. A restart also empties what the nodes remember.
        while (reusedConfigurations() < MODES) {
            Thread.sleep(200);
        }
        stop();

        up(7);
        assertThat(reusedConfigurations()).isEqualTo(MODES);

        List<Integer> nodes = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6, 7));
        Set<Path> stored = Set.copyOf(entriesOn(nodes));
        for (Integer lost : List.of(1, 7, 6)) {
            long pid = Long.parseLong(Files.readString(folder.resolve("cluster/pids/node-" + lost)));
            assertThat(ProcessHandle.of(pid).orElseThrow().destroyForcibly()).isTrue();
            nodes.remove(/* element */ lost);
            while (!haveTwoCopies(stored, entriesOn(nodes))) {
                Thread.sleep(200);
            }
        }
        assertThat(reusedConfigurations()).isEqualTo(MODES);
    }

    @Test
    void resultsOutliveAWholeRack() throws Exception {
        Files.writeString(folder.resolve("line.tnces"), line());
        up(1);
        List<Integer> rack = List.of(2, 3, 4);
        List<Process> processes = new ArrayList<>();
        try {
            for (int node : rack) {
                processes.add(startInRack(node));
            }
            try (var client = new ClusterClient(ClusterFile.read(folder.resolve("cluster/cluster.json")))) {
                while (client.status().nodes().size() <= rack.size()) {
                    assertThat(processes).allMatch(Process::isAlive);
                    Thread.sleep(200);
                }
            }
            while (reusedConfigurations() < MODES
                    || entriesOn(rack).size() < MODES
                    || !entriesOn(List.of(1)).containsAll(entriesOn(rack))) {
                Thread.sleep(200);
            }
        } finally {
            processes.forEach(node -> node.destroyForcibly().onExit().join());
        }
        stop();
        up(1);
        assertThat(reusedConfigurations()).isEqualTo(MODES);
    }

    private Process startInRack(int node) throws IOException {
        return new ProcessBuilder(
                        Main.launcher().toString(),
                        "node",
                        "--cluster=cluster/cluster.json",
                        "--machine=rack",
                        "--name=node-" + node,
                        "--data=cluster/node-" + node,
                        "--port=" + (firstPort + 2 * node),
                        "--threads=1",
                        "--memory=200m")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static boolean haveTwoCopies(Set<Path> stored, Multiset<Path> entries) {
        return stored.stream().allMatch(entry -> entries.count(entry) >= 2);
    }

    /** Each of its modes is a task of its own. */
    private static String line() {
        StringBuilder text = new StringBuilder(
                "module Order(n) { place todo = n, made  transition make : todo[1, inf] -> made }\ninitial M0\n");
        for (int mode = 0; mode < MODES; mode++) {
            text.append("configuration M%d { instance o : Order(%d) }\n".formatted(mode, mode + 1));
            text.append("switch s%d : M%d -> M%d when not o.todo\n".formatted(mode, mode, (mode + 1) % MODES));
        }
        return text.toString();
    }

    private Multiset<Path> entriesOn(List<Integer> nodes) throws IOException {
        Multiset<Path> entries = HashMultiset.create();
        for (int node : nodes) {
            Folders.list(folder.resolve("cluster/node-" + node + "/store")).stream()
                    .map(Path::getFileName)
                    .filter(name -> name.toString().endsWith(".entry"))
                    .forEach(entries::add);
        }
        return entries;
    }

    private long reusedConfigurations() throws Exception {
        CommandRun check = reachline("check", "--json", "--cluster", "cluster/cluster.json", "line.tnces");
        return ((Result.Complete) check.results().getFirst()).work().configurationsReused();
    }

    private void up(int nodes) throws Exception {
        CommandRun.clusterUp(folder, nodes, firstPort).expect(0);
    }

    private CommandRun reachline(Object... arguments) throws Exception {
        return CommandRun.reachline(folder, arguments);
    }
}
