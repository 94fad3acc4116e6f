package org.reachline.compose;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.PackedSets;
import org.reachline.model.task.Share;

/**
 * The moments that a composition has found so far, from which another of the same task can go on. All of them are reachable, so a count
 * that starts from them ends with the same sets.
 *
 * @param work what it has taken, in the unit of a {@link org.reachline.compose.diagram.Meter}
 * @param complete whether those are all moments
 * @param levels for each configuration, the places of each level from the top down
 * @param moments for each configuration that has any: those, then their {@link CountSaver.Progress#doneParts}, and then what it had
 *     after each of its {@code turns}
 * @param turns the configuration of each turn in the {@link CountHistory}, which far traces follow. Null if that is not saved.
 * @param shares the counts of the configurations whose states and edges are counted
 */
public record SavedCount(
        Order order,
        long work,
        boolean complete,
        Map<Integer, List<int[]>> levels,
        Map<Integer, PackedSets> moments,
        @Nullable List<Integer> turns,
        Map<Integer, Share> shares) {
    /**
     * The order of its levels.
     *
     * @param layout the number of its {@link org.reachline.compose.layout.TaskLayouts layout}
     * @param awaitsKnockout whether that has still to meet the others in a first {@link Knockout}
     */
    public record Order(int layout, boolean awaitsKnockout) {}
}
