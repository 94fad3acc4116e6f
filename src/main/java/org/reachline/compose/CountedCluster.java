package org.reachline.compose;

import java.util.List;
import java.util.Map;
import org.reachline.model.Transition;
import org.reachline.model.task.Share;

/**
 * All that a composition has found of one of its {@link ModeClusters}, as two <em>lemmas</em>. A lemma says that within the cluster
 * some entries lead to exactly some moments. It holds in every task that has the same cluster, whatever lies around that. The first
 * lemma has the few entries that were known when the cluster was first closed, and the last has all.
 *
 * @param work what finding the moments takes without a lemma, in the unit of a {@link org.reachline.compose.diagram.Meter}
 * @param edgesWork what counting its states and edges took then
 */
public record CountedCluster(List<KeptStates> configurations, long work, long edgesWork) {
    /**
     * The same, as a cluster of another task. That may have wider windows, and is then not <em>exact</em>: the lemmas' moments are
     * only starting points there, and only if all their moves are still possible.
     *
     * @param matches one for each of the counted configurations
     */
    public record Known(CountedCluster counted, List<Match> matches) {
        public boolean isExact() {
            return matches.stream().allMatch(match -> match.earlierTakes().isEmpty());
        }
    }

    /**
     * A counted configuration in the indexes of another task.
     *
     * @param places for each place of the diagrams, its index there
     * @param earlierTakes the input arcs that its transitions had, where those differ, in the task's longest unit of time
     */
    public record Match(
            int configuration, int[] places, Share share, Map<Integer, List<Transition.Take>> earlierTakes) {}
}
