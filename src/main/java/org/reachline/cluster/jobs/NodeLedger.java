package org.reachline.cluster.jobs;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.ClusterStatus;
import org.reachline.platform.transport.Peer;

/**
 * The nodes that a leader knew of, for the next one. One thread uses it.
 *
 * <p>No promise rests on them, so nobody waits for a write, and none is made while the disks are nearly full.
 */
public final class NodeLedger {
    private static final String KEY = "nodes/known";

    /** The nodes in session, and those that were given up. */
    public record Nodes(List<Peer> up, List<ClusterStatus.LostNode> lost) {}

    private final Catalog.Lead lead;

    public NodeLedger(Catalog.Lead lead) {
        this.lead = lead;
    }

    public Nodes read() {
        return lead.get(KEY).map(value -> Records.read(value, Nodes.class)).orElse(new Nodes(List.of(), List.of()));
    }

    public void write(Nodes nodes) {
        if (lead.freeBytes() >= Catalog.RESERVED_DISK_BYTES) {
            var _ = lead.write(Map.of(KEY, Records.write(nodes)), Set.of());
        }
    }
}
