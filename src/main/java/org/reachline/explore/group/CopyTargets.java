package org.reachline.explore.group;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.reachline.explore.message.Plan;
import org.reachline.explore.message.SearchParty;
import org.reachline.platform.transport.Peer;

/** Chooses the nodes that may keep copies of a node's files: on other machines, if there are any. */
public final class CopyTargets {
    private static final int CANDIDATES = 4;

    private CopyTargets() {}

    /** Each node starts with its successor in the group, so that the copies spread evenly. */
    public static List<Peer> of(Peer node, List<SearchParty> group, Plan plan) {
        List<Peer> others = new ArrayList<>(SearchParty.nodesOf(group));
        Collections.rotate(others, -others.indexOf(node));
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
