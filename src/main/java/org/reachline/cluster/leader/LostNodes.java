package org.reachline.cluster.leader;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.jobs.NodeLedger;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.platform.transport.Peer;

/**
 * The nodes that were given up and have not come back, so that operators see them. They outlast a change of leader, and
 * a node that was up before it and does not return is lost too. One thread uses it.
 */
final class LostNodes {
    private static final Duration SHOWN = Duration.ofDays(1);
    private static final int MOST = 4_096;

    /** Nodes come and go in bursts, each of which should cost the catalog one write. */
    private static final long SAVE_EVERY_MILLIS = 2_000;

    private record Loss(ClusterStatus.LostNode node, long atMillis) {}

    private final ClusterEnvironment environment;
    private final NodeLedger ledger;
    private final SequencedMap<String, Loss> byName = new LinkedHashMap<>();
    private final Map<String, Peer> up = new TreeMap<>();

    /** Those that were up under the last leader, until the takeover is over. */
    private final Map<String, Peer> awaited = new TreeMap<>();

    private NodeLedger.Nodes saved;
    private long saveAtMillis;

    LostNodes(ClusterEnvironment environment, NodeLedger ledger) {
        this.environment = environment;
        this.ledger = ledger;
        saved = ledger.read();
        saveAtMillis = environment.nowMillis();
        saved.up().forEach(node -> awaited.put(node.name(), node));
        for (ClusterStatus.LostNode node : saved.lost()) {
            long ageMillis = Math.max(0, environment.wallMillis() - node.lostMillis());
            byName.put(node.peer().name(), new Loss(node, environment.nowMillis() - ageMillis));
        }
    }

    void add(Peer node, boolean stopped) {
        up.remove(node.name());
        byName.putLast(
                node.name(),
                new Loss(new ClusterStatus.LostNode(node, environment.wallMillis(), stopped), environment.nowMillis()));
        if (byName.size() > MOST) {
            byName.pollFirstEntry();
        }
    }

    /** Notes that a node has gone as planned. */
    void forget(Peer node) {
        up.remove(node.name());
    }

    void joined(Peer node) {
        byName.remove(node.name());
        awaited.remove(node.name());
        up.put(node.name(), node);
    }

    /** Gives up the nodes that have not returned, and records what has changed. Call it once the takeover is over. */
    void review() {
        awaited.values().forEach(node -> add(node, false));
        awaited.clear();
        if (environment.nowMillis() >= saveAtMillis) {
            saveAtMillis = environment.nowMillis() + SAVE_EVERY_MILLIS;
            NodeLedger.Nodes nodes = new NodeLedger.Nodes(List.copyOf(up.values()), list());
            if (!nodes.equals(saved)) {
                saved = nodes;
                ledger.write(nodes);
            }
        }
    }

    List<ClusterStatus.LostNode> list() {
        return byName.values().stream()
                .filter(loss -> environment.nowMillis() - loss.atMillis() < SHOWN.toMillis())
                .map(Loss::node)
                .toList();
    }
}
