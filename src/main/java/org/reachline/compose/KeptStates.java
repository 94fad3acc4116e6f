package org.reachline.compose;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.PackedSets;
import org.reachline.model.task.Share;

/**
 * One configuration's part of a {@link CountedCluster}. Each of its diagrams is one set, from a {@link MomentCopier}.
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
        PackedSets entries,
        PackedSets moments,
        @Nullable PackedSets firstEntries,
        @Nullable PackedSets firstMoments) {}
