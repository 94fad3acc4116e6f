package org.reachline.cluster.export;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.states.numbered.IdRange;

/**
 * What an export asks of one node. It is safe to repeat, and is answered within seconds even if the work takes longer.
 *
 * @param job one whose model has the graph
 * @param graph the digest that the node's graph must have
 * @param ids the states whose files are wanted, or null if the node is only to load the graph
 * @param offset how many bytes of those files have arrived, counting that of the states first
 */
public record StretchRequest(
        String node, String job, String graph, @Nullable IdRange ids, long offset) {
    /** A node holds a request for so long while its work is under way. */
    public static final Duration WAIT = Duration.ofSeconds(2);

    public StretchRequest {
        checkArgument(
                node != null && job != null && graph != null && offset >= 0,
                "a field is missing, or the offset is negative");
    }

    /** A request on its way from a member to the node. One to load the graph brings the job's files. */
    record Relayed(StretchRequest request, @Nullable PackedSources sources) {}
}
