package org.reachline.compose;

import java.util.List;
import org.reachline.model.task.Share;

/**
 * All that a composition has found of one of its {@link ModeClusters}, as two <em>lemmas</em>. A lemma says that within the cluster
 * some entries lead to exactly some moments. It holds in every task that has the same cluster, whatever lies around that. The first
 * lemma has the few entries that were known when the cluster was first closed, and the last has all.
 *
 * @param work what finding the moments takes without a lemma, in the unit of a {@link org.reachline.compose.diagram.Meter}
 */
public record CountedCluster(List<KeptStates> configurations, long work) {
    /**
     * The same, as a cluster of another task.
     *
     * @param matches one for each of the counted configurations
     */
    public record Known(CountedCluster counted, List<Match> matches) {}

    /**
     * A counted configuration in the indexes of another task.
     *
     * @param places for each place of the diagrams, its index there
     */
    public record Match(int configuration, int[] places, Share share) {}
}
