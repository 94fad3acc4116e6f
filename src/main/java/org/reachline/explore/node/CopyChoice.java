package org.reachline.explore.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.reachline.explore.group.CopyTargets;
import org.reachline.platform.transport.Peer;

/**
 * Orders the nodes that are asked to keep a copy of a file. An attempt's own candidates are fixed when it starts, and may
 * all be lost, so other nodes of the cluster stand behind them. Those that have failed or are leaving come last. A cluster that is left with one
 * machine makes do with that. Thread-safe.
 */
final class CopyChoice {
    private final Peer self;
    private final List<Peer> standIns = new ArrayList<>();

    /** From the one that failed longest ago. */
    private final Set<Peer> failed = new LinkedHashSet<>();

    CopyChoice(Peer self) {
        this.self = self;
    }

    /** Takes note of the nodes that are in the cluster now. */
    synchronized void useStandIns(List<Peer> nodes, List<Peer> spared) {
        List<Peer> before = List.copyOf(standIns);
        standIns.clear();
        standIns.addAll(nodes);
        // So that not all nodes turn to the same one.
        Collections.rotate(standIns, self.name().hashCode());
        standIns.addAll(spared);
        // One that has come back gets its turn again.
        failed.removeIf(peer -> standIns.contains(peer) && !before.contains(peer));
    }

    /** Returns a node at the address that it has now, which need not be the one under which it took a copy. */
    synchronized Peer present(Peer node) {
        return standIns.stream()
                .filter(peer -> peer.name().equals(node.name()))
                .findFirst()
                .orElse(node);
    }

    /** This node comes last if its own disk is all that the cluster has left. */
    synchronized List<Peer> order(List<Peer> candidates) {
        Set<Peer> all = withStandIns(candidates);
        List<Peer> keepers = new ArrayList<>(CopyTargets.among(self, List.copyOf(all)));
        if (!standIns.isEmpty()
                && standIns.stream().allMatch(peer -> peer.machine().equals(self.machine()))) {
            // Each file would otherwise wait for the lost ones first.
            keepers.removeIf(peer -> failed.contains(peer) && !standIns.contains(peer));
            List<Peer> neighbours = CopyTargets.among(
                    self, all.stream().filter(standIns::contains).toList());
            keepers.addAll(neighbours.isEmpty() ? List.of(self) : neighbours);
        }
        return keepers.stream().distinct().toList();
    }

    /** Does the same for a file that lies on another node, since this one could not write it. */
    synchronized List<Peer> orderBeside(Peer holder, List<Peer> candidates) {
        return CopyTargets.among(holder, List.copyOf(withStandIns(candidates))).stream()
                .filter(peer -> !peer.name().equals(self.name()))
                .toList();
    }

    private Set<Peer> withStandIns(List<Peer> candidates) {
        Set<Peer> all = new LinkedHashSet<>(candidates);
        all.addAll(standIns);
        failed.stream().filter(all::contains).forEach(peer -> {
            all.remove(peer);
            all.add(peer);
        });
        return all;
    }

    synchronized void note(Peer keeper, boolean keepsCopy) {
        failed.remove(keeper);
        if (!keepsCopy) {
            failed.add(keeper);
        }
    }
}
