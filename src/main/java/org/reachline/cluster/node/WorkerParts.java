package org.reachline.cluster.node;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import org.reachline.cluster.engine.CheckingEngine;
import org.reachline.cluster.export.StretchServer;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.worker.NodeWorker;
import org.reachline.platform.store.Release;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.Transport;
import org.reachline.states.numbered.NumberedGraph;

/** All of a node that reads models or holds states, and so may end its process. */
final class WorkerParts implements AutoCloseable {
    private final NodeConfig config;
    private final CheckingEngine engine;
    private final StretchServer stretches;

    WorkerParts(NodeConfig config, Transport transport) {
        this.config = config;
        engine = new CheckingEngine(transport, config.data(), config.threads(), config.memoryBytes());
        stretches = new StretchServer(
                transport, engine.graphs(), new NumberedGraph.Means(config.data(), config.threads(), engine.memory()));
    }

    /** Tells whether a failure that ends the process may be the doing of a job, and not that of the disk or the network. */
    static boolean mayHaveCaused(Throwable failure) {
        return Throwables.getCausalChain(failure).stream().noneMatch(IOException.class::isInstance);
    }

    /** See {@link Report.Hello} for {@code isChild}. */
    OwnWorker startWorker(ClusterEnvironment environment, boolean isChild) {
        Duration retention = config.retention();
        long retentionMillis = retention == null ? RetentionLedger.NOT_GIVEN : retention.toMillis();
        Report.Hello hello = new Report.Hello(
                config.self(), config.threads(), config.memoryBytes(), Release.version(), retentionMillis, isChild);
        return new OwnWorker(
                new NodeWorker(hello, config.cluster().catalog(), new SecureRandom().nextLong(), engine, environment),
                environment);
    }

    Store store() {
        return engine.store();
    }

    @Override
    public void close() {
        stretches.close();
        engine.close();
    }
}
