package org.reachline.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** One audit, whose record, logs and traces lie in one folder. */
record Trial(Command reachline, Workload workload, Path folder, long seed) {
    /** What happens to the cluster while the clients work. The rush is left for it to start. */
    interface Weather {
        void pass(Clients clients) throws IOException, InterruptedException;
    }

    /**
     * Records clients on a cluster of this machine's processes, and returns what the nemesis holds against it. The
     * {@code earlyFaults} come before the rush, and a third of them wait for a resize.
     */
    List<Breach> recordUnderFaults(Machines machines, int nodes, List<Fault> kinds, int earlyFaults, int faults)
            throws IOException, InterruptedException, ExecutionException {
        Path connectionFile = Files.createDirectories(folder).resolve("cluster.json");
        try (var cluster = new Cluster(reachline, machines, nodes, connectionFile)) {
            var nemesis = new Nemesis(cluster, machines, new FaultLog(folder.resolve("faults.log")), seed);
            nemesis.startCluster();
            var earlyKinds = new ArrayList<>(kinds);
            if (kinds.contains(Fault.KILL_IN_RESIZE)) {
                earlyKinds.addAll(Collections.nCopies(kinds.size() / 2, Fault.KILL_IN_RESIZE));
            }
            recordClients(connectionFile, clients -> {
                nemesis.inject(earlyKinds, earlyFaults);
                clients.startRush();
                nemesis.inject(kinds, faults);
            });
            return nemesis.breaches();
        }
    }

    void recordClients(Path connectionFile, Weather weather)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(folder);
        Command submit = reachline.with("submit", "--cluster", connectionFile);
        try (var api = new Api(connectionFile);
                var clients = new Clients(new Recorder(api, submit, workload, recordFile()), workload, seed)) {
            clients.startLongSearches();
            weather.pass(clients);
            clients.finish();
        }
    }

    List<Exchange> readRecord() throws IOException {
        return AuditJson.readLines(recordFile(), Exchange.class);
    }

    AuditVerdict judge(List<Exchange> record, List<Command> furtherReplayers)
            throws IOException, InterruptedException, ExecutionException {
        return AuditVerdict.of(workload, record, furtherReplayers, folder.resolve("traces"));
    }

    private Path recordFile() {
        return folder.resolve("record.jsonl");
    }
}
