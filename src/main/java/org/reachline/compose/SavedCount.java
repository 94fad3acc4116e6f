package org.reachline.compose;

import java.math.BigInteger;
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
 *     after each of its {@code turns}, and last its part of each set of the {@code loops}
 * @param turns the configuration of each turn in the {@link CountHistory}, which far traces follow. Null if that is not saved.
 * @param shares the counts of the configurations whose states and edges are counted
 * @param loops the {@link Bookmarks} of the work that follows a complete count
 */
public record SavedCount(
        Order order,
        long work,
        boolean complete,
        Map<Integer, List<int[]>> levels,
        Map<Integer, PackedSets> moments,
        @Nullable List<Integer> turns,
        Map<Integer, Share> shares,
        List<Loop> loops) {
    /** A {@link Bookmark}, which names its sets by their positions. It has a {@code result} only if it has ended. */
    public record Loop(
            String name,
            List<Integer> inputs,
            List<Integer> variables,
            List<BigInteger> numbers,
            List<Integer> result,
            List<Loop> inner) {
        static int setsOf(List<Loop> loops) {
            return loops.stream()
                    .mapToInt(loop ->
                            loop.inputs.size() + loop.variables.size() + loop.result.size() + setsOf(loop.inner))
                    .sum();
        }
    }

    /**
     * The order of its levels.
     *
     * @param layout the number of its {@link org.reachline.compose.layout.TaskLayouts layout}
     * @param awaitsKnockout whether that has still to meet the others in a first {@link Knockout}
     */
    public record Order(int layout, boolean awaitsKnockout) {}
}
