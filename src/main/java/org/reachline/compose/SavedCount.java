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
 * @param moments of each configuration that has any
 */
public record SavedCount(
        int layout, long work, boolean complete, Map<Integer, List<int[]>> levels, List<Moments> moments) {
    /**
     * Those of one configuration, in the form of {@link KeptStates}.
     *
     * @param closed whether its steps and ticks lead to no others
     * @param doneParts if they were being closed, how far that had got: see {@link org.reachline.compose.diagram.TimeSaturation#resume}
     */
    public record Moments(MarkingDiagram all, boolean closed, List<MarkingDiagram> doneParts) {}

    /** A count that has been copied out of its forest, and is not yet compressed. Any thread may finish it. */
    @FunctionalInterface
    public interface Draft {
        SavedCount finish();
    }
}
