package org.reachline.cluster.node;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Peer;

/**
 * How to run one node.
 *
 * @param self its name, and the address at which the others reach it
 * @param listenHost the address that it binds
 * @param data a folder of its own
 * @param memoryBytes what its engines may hold between them
 * @param retention how long ended jobs are to be kept, if the operator has said so
 */
public record NodeConfig(
        ClusterFile cluster,
        Peer self,
        String listenHost,
        Path data,
        int threads,
        long memoryBytes,
        @Nullable Duration retention) {
    public NodeConfig {
        checkArgument(threads > 0, "a node needs at least one thread");
        checkArgument(memoryBytes > 0, "a node needs some memory");
        checkArgument(retention == null || retention.isPositive(), "results must be kept for some time");
    }
}
