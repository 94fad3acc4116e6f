package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.PackedSets;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.task.Share;

/**
 * A finished count, copied out of its forest. Immutable.
 *
 * @param clusters those that were counted, but for a plain net, and for diagrams that are too large
 * @param restored the configurations of the other clusters, whose counts were known
 * @param whole whether no cluster with a state is left out
 */
public record CountCopy(List<CountedCluster> clusters, Set<Integer> restored, boolean whole) {
    static CountCopy of(SymbolicTask task, Reachability finished, List<Share> shares, Set<Integer> restored) {
        if (task.modes.getFirst().layout() instanceof LevelLayout.OfPlaces) {
            return new CountCopy(List.of(), restored, false);
        }
        MomentCopier copier = new MomentCopier(task.forest);
        List<CountedCluster> clusters = new ArrayList<>();
        for (ClusterCount cluster : finished.clusters) {
            if (!restored.contains(cluster.modes.getFirst().index())
                    && cluster.modes.stream().anyMatch(mode -> finished.moments(mode) != Forest.EMPTY)) {
                List<KeptStates> copies = new ArrayList<>();
                for (SymbolicConfiguration mode : cluster.modes) {
                    Share withoutExits =
                            ConfigurationCounter.addingExits(-1, shares.get(mode.index()), task, mode, finished);
                    copy(copier, finished, mode, withoutExits).ifPresent(copies::add);
                    if (copier.isFull()) {
                        return new CountCopy(List.copyOf(clusters), restored, false);
                    }
                }
                clusters.add(new CountedCluster(copies, cluster.work(), cluster.edgesWork()));
            }
        }
        return new CountCopy(List.copyOf(clusters), restored, true);
    }

    private static Optional<KeptStates> copy(
            MomentCopier copier, Reachability finished, SymbolicConfiguration mode, Share share) {
        ClusterCount cluster = finished.clusterOf(mode.index());
        Optional<PackedSets> entries = copier.copy(mode, finished.entries(mode));
        Optional<PackedSets> moments = copier.copy(mode, finished.moments(mode));
        Optional<PackedSets> firstEntries = cluster.firstEntries(mode)
                .filter(set -> set != finished.entries(mode))
                .flatMap(set -> copier.copy(mode, set));
        Optional<PackedSets> firstMoments = cluster.firstMoments(mode)
                .filter(set -> set != finished.moments(mode))
                .flatMap(set -> copier.copy(mode, set));
        return copier.isFull()
                ? Optional.empty()
                : Optional.of(new KeptStates(
                        mode.index(),
                        mode.placesByLevel(),
                        share,
                        entries.orElseThrow(),
                        moments.orElseThrow(),
                        firstEntries.orElse(null),
                        firstMoments.orElse(null)));
    }
}
