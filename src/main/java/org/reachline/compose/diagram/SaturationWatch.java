package org.reachline.compose.diagram;

import java.util.List;

/**
 * Shows how far a {@link Saturation} has come. Its open builders are a path from the top: each is to add to one child of the one before. All that any
 * of them holds can be reached, behind the values on the way to it.
 */
final class SaturationWatch {
    private static final int WORK_BETWEEN_LOOKS = 64;

    private final Forest forest;
    private final TimeSaturation.Milestones milestones;

    /** So many builders were open before it began. */
    private final int outside;

    private long nextLook;

    SaturationWatch(Forest forest, TimeSaturation.Milestones milestones) {
        this.forest = forest;
        this.milestones = milestones;
        outside = forest.unfinished().size();
    }

    /** The lowest builder has a child for this value, and awaits none. */
    void showIfDue(int value) {
        if (forest.meter.work() >= nextLook) {
            nextLook = forest.meter.work() + WORK_BETWEEN_LOOKS;
            if (milestones.isDue()) {
                show(value);
            }
        }
    }

    private void show(int value) {
        List<NodeBuilder> path = List.copyOf(
                forest.unfinished().subList(outside, forest.unfinished().size()));
        int known = forest.copy(path.getLast(), value, path.getLast().child(value));
        for (NodeBuilder above : path.subList(0, path.size() - 1).reversed()) {
            known = forest.copy(above, above.awaited, forest.union(above.child(above.awaited), known));
        }
        milestones.add(known);
    }
}
