package org.reachline.compose;

import org.reachline.model.task.Share;
import org.reachline.states.markings.MarkingDiagram;

/**
 * All that composition found of one configuration. Each level of the diagrams lists its places twice: for their tokens,
 * and then for their clocks, in the task's longest unit of time.
 *
 * @param share without the edges of the switches that leave the task
 * @param entered the states by which the configuration is entered
 */
public record KeptStates(Share share, MarkingDiagram moments, MarkingDiagram entered) {
    /**
     * The same states, as those of a configuration of another task.
     *
     * @param share in that task's indexes
     * @param places for each place of the diagrams, its index there
     */
    public record Known(KeptStates states, Share share, int[] places) {}
}
