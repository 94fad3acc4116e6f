package org.reachline.explore.group;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.reachline.explore.message.Plan;
import org.reachline.explore.message.SearchParty;
import org.reachline.platform.transport.Peer;

/** Chooses the nodes that may keep copies of a node's files: on other machines, if there are any. */
public final class CopyTargets {
    private static final int CANDIDATES = 4;

    private CopyTargets() {}

    /**
     * Each node starts with the one that is half the group away, by their names. So the copies spread evenly, nodes keep each other's in pairs,
     * which the fewest losses take together, and a rack of neighbours holds no file twice. The next is a quarter away.
     */
    public static List<Peer> of(Peer node, List<SearchParty> group, Plan plan) {
        List<Peer> ring = new ArrayList<>(SearchParty.nodesOf(group));
        ring.sort(Comparator.comparing(Peer::name));
        Collections.rotate(ring, -ring.indexOf(node));
        List<Peer> others = new ArrayList<>();
        if (!ring.isEmpty()) {
            others.addAll(List.of(ring.get(ring.size() / 2), ring.get(ring.size() / 4)));
        }
        others.addAll(ring);
        others.addAll(plan.spares());
        others.add(plan.coordinator());
        return among(node, others);
    }

    /** Returns the first few of some nodes that suit. */
    public static List<Peer> among(Peer node, List<Peer> candidates) {
        List<Peer> others = new ArrayList<>(candidates);
        others.removeIf(peer -> peer.name().equals(node.name()));
        if (others.stream().anyMatch(peer -> !peer.machine().equals(node.machine()))) {
            others.removeIf(peer -> peer.machine().equals(node.machine()));
        }
        return others.stream().distinct().limit(CANDIDATES).toList();
    }
}
