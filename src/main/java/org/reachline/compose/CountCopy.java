package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.task.Share;
import org.reachline.states.markings.MarkingDiagram;

/**
 * A finished count, copied out of its forest. It holds nothing of that, and any thread may compress its clusters.
 *
 * @param clusters those that were counted, but for a plain net, and for diagrams that are too large
 * @param restored the configurations of the other clusters, whose counts were known
 * @param whole whether no cluster with a state is left out
 */
public record CountCopy(List<Supplier<CountedCluster>> clusters, Set<Integer> restored, boolean whole) {
    static CountCopy of(SymbolicTask task, Reachability finished, List<Share> shares, Set<Integer> restored) {
        if (task.modes.getFirst().layout() instanceof LevelLayout.OfPlaces) {
            return new CountCopy(List.of(), restored, false);
        }
        MomentCopier copier = new MomentCopier(task);
        List<Supplier<CountedCluster>> clusters = new ArrayList<>();
        for (ClusterCount cluster : finished.clusters) {
            if (!restored.contains(cluster.modes.getFirst().index())
                    && cluster.modes.stream().anyMatch(mode -> finished.moments(mode) != Forest.EMPTY)) {
                List<Supplier<KeptStates>> copies = new ArrayList<>();
                for (SymbolicConfiguration mode : cluster.modes) {
                    Share withoutExits =
                            ConfigurationCounter.addingExits(-1, shares.get(mode.index()), task, mode, finished);
                    copy(copier, finished, mode, withoutExits).ifPresent(copies::add);
                }
                long work = cluster.work();
                long edgesWork = cluster.edgesWork();
                if (!copier.isFull()) {
                    clusters.add(() -> new CountedCluster(
                            copies.stream().map(Supplier::get).toList(), work, edgesWork));
                }
            }
        }
        return new CountCopy(List.copyOf(clusters), restored, !copier.isFull());
    }

    private static Optional<Supplier<KeptStates>> copy(
            MomentCopier copier, Reachability finished, SymbolicConfiguration mode, Share share) {
        ClusterCount cluster = finished.clusterOf(mode.index());
        Optional<Supplier<MarkingDiagram>> entries = copier.copy(mode, finished.entries(mode));
        Optional<Supplier<MarkingDiagram>> moments = copier.copy(mode, finished.moments(mode));
        Optional<Supplier<MarkingDiagram>> firstEntries = cluster.firstEntries(mode)
                .filter(set -> set != finished.entries(mode))
                .flatMap(set -> copier.copy(mode, set));
        Optional<Supplier<MarkingDiagram>> firstMoments = cluster.firstMoments(mode)
                .filter(set -> set != finished.moments(mode))
                .flatMap(set -> copier.copy(mode, set));
        if (copier.isFull()) {
            return Optional.empty();
        }
        int index = mode.index();
        List<int[]> levels = mode.placesByLevel();
        return Optional.of(() -> new KeptStates(
                index,
                levels,
                share,
                entries.orElseThrow().get(),
                moments.orElseThrow().get(),
                firstEntries.map(Supplier::get).orElse(null),
                firstMoments.map(Supplier::get).orElse(null)));
    }
}
