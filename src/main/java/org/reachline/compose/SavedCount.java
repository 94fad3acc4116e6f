package org.reachline.compose;

import java.util.List;
import java.util.Map;
import org.reachline.states.markings.MarkingDiagram;

/**
 * The moments that a composition has found so far, from which another of the same task can go on. All of them are reachable, so a count
 * that starts from them ends with the same sets.
 *
 * @param layout the number of its {@link org.reachline.compose.layout.TaskLayouts layout}
 * @param work what it has taken, in the unit of a {@link org.reachline.compose.diagram.Meter}
 * @param complete whether those are all moments
 * @param levels for each configuration, the places of each level from the top down
 * @param moments by configuration, in the form of {@link KeptStates}
 */
public record SavedCount(
        int layout, long work, boolean complete, Map<Integer, List<int[]>> levels, List<MarkingDiagram> moments) {
    /** A count that has been copied out of its forest, and is not yet compressed. Any thread may finish it. */
    @FunctionalInterface
    public interface Draft {
        SavedCount finish();
    }
}
