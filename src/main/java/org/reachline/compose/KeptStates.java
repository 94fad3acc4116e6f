package org.reachline.compose;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Share;
import org.reachline.states.markings.MarkingDiagram;

/**
 * One configuration's part of a {@link CountedCluster}. Each level of the diagrams lists its places twice: for their tokens, and then
 * for their clocks, in the task's longest unit of time.
 *
 * @param levels the places of each level, from the top down
 * @param share without the edges of the switches that leave the task
 * @param entries all states by which it is entered from outside the cluster, or at the start
 * @param moments all its moments
 * @param firstEntries those of the first lemma, or null if they are all entries
 * @param firstMoments likewise
 */
public record KeptStates(
        int configuration,
        List<int[]> levels,
        Share share,
        MarkingDiagram entries,
        MarkingDiagram moments,
        @Nullable MarkingDiagram firstEntries,
        @Nullable MarkingDiagram firstMoments) {}
