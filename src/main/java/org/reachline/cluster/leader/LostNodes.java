package org.reachline.cluster.leader;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.protocol.Environment;
import org.reachline.transport.Peer;

/** The nodes that were given up and have not come back, so that operators see them. One thread uses it. */
final class LostNodes {
    private static final Duration SHOWN = Duration.ofDays(1);
    private static final int MOST = 4_096;

    private record Loss(ClusterStatus.LostNode node, long atMillis) {}

    private final Environment environment;
    private final SequencedMap<String, Loss> byName = new LinkedHashMap<>();

    LostNodes(Environment environment) {
        this.environment = environment;
    }

    void add(Peer node) {
        byName.putLast(
                node.name(),
                new Loss(new ClusterStatus.LostNode(node, environment.wallMillis()), environment.nowMillis()));
        if (byName.size() > MOST) {
            byName.pollFirstEntry();
        }
    }

    void remove(String name) {
        byName.remove(name);
    }

    List<ClusterStatus.LostNode> list() {
        return byName.values().stream()
                .filter(loss -> environment.nowMillis() - loss.atMillis() < SHOWN.toMillis())
                .map(Loss::node)
                .toList();
    }
}
