package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** One audit, whose record, logs and traces lie in one folder. */
record Trial(Command reachline, Workload workload, Path folder, long seed) {
    /** What happens to the cluster while the clients work. It starts them. */
    interface Weather {
        void pass(Clients clients) throws IOException, InterruptedException;
    }

    /**
     * How many faults come in each phase of a run. A phase without faults is left out.
     *
     * @param inUpgrade first, while only a few long jobs run, and one node after another is upgraded
     * @param early then a third while only graphs are used, and the others beside the long searches, where a third of them wait for a resize
     * @param inRush last, while every core is busy
     */
    record FaultCounts(int inUpgrade, int early, int inRush) {}

    /** Records clients on a cluster of this machine's processes, which start on the given build, and returns what the nemesis holds against it. */
    AuditVerdict recordUnderFaults(
            Machines machines, int nodes, Command firstBuild, List<Fault> kinds, FaultCounts faults)
            throws IOException, InterruptedException, ExecutionException {
        Path connectionFile = Files.createDirectories(folder).resolve("cluster.json");
        try (var cluster = new Cluster(firstBuild, machines, nodes, connectionFile)) {
            var nemesis = new Nemesis(cluster, machines, new FaultLog(folder.resolve("faults.log")), seed);
            nemesis.startCluster();
            var earlyKinds = new ArrayList<>(kinds);
            if (kinds.contains(Fault.KILL_IN_RESIZE)) {
                earlyKinds.addAll(Collections.nCopies(kinds.size() / 2, Fault.KILL_IN_RESIZE));
            }
            recordClients(connectionFile, clients -> {
                if (faults.inUpgrade() > 0) {
                    clients.startLongJobs();
                    nemesis.upgrade(reachline, kinds, faults.inUpgrade());
                    clients.stopLongJobs();
                }
                if (faults.early() + faults.inRush() > 0) {
                    clients.startGraphsAndTokens();
                    nemesis.inject(kinds, faults.early() / 3);
                    clients.startLongSearches();
                    nemesis.inject(earlyKinds, faults.early() - faults.early() / 3);
                }
                if (faults.inRush() > 0) {
                    clients.startRush();
                    nemesis.inject(kinds, faults.inRush());
                }
            });
            List<Round> rounds = nemesis.finish();
            AuditJson.writeLines(
                    wrongClocksFile(),
                    nemesis.roundsThatMisdateTokens().stream()
                            .map(round -> new Round(round.faults(), round.startNanos(), round.endNanos(), ""))
                            .toList());
            return AuditVerdict.ofFaults(nemesis.breaches(), rounds, readRecord());
        }
    }

    void recordClients(Path connectionFile, Weather weather)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(folder);
        try (var api = new Api(connectionFile);
                var clients = new Clients(
                        new Recorder(api, reachline, connectionFile, workload, recordFile()),
                        workload,
                        folder.resolve("exports"),
                        seed)) {
            weather.pass(clients);
            clients.finish();
        }
    }

    /** A result is shown many times, and held once. */
    List<Exchange> readRecord() throws IOException {
        Interner<JsonNode> replies = Interners.newStrongInterner();
        try (var lines = AuditJson.MAPPER
                .readerFor(Exchange.class)
                .<Exchange>readValues(recordFile().toFile())) {
            return Streams.stream(lines)
                    .map(exchange -> exchange.withReply(exchange.status(), replies.intern(exchange.reply())))
                    .toList();
        }
    }

    AuditVerdict judge(List<Exchange> record) throws IOException, InterruptedException, ExecutionException {
        List<Round> wrongClocks =
                Files.exists(wrongClocksFile()) ? AuditJson.readLines(wrongClocksFile(), Round.class) : List.of();
        return AuditVerdict.of(workload, TokenRules.withoutExpiries(record, wrongClocks), traces());
    }

    Path traces() {
        return folder.resolve("traces");
    }

    private Path wrongClocksFile() {
        return folder.resolve("wrong-clocks.jsonl");
    }

    private Path recordFile() {
        return folder.resolve("record.jsonl");
    }
}
