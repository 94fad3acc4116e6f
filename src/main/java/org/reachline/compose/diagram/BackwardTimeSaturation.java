package org.reachline.compose.diagram;

import java.util.ArrayList;
import java.util.List;

/**
 * Closes sets backwards under steps and under a tick, within a set. If steps can leave that set, it may miss some vectors. As in {@link TimeSaturation},
 * wherever the tick leaves the upper levels as they are, the lower ones are closed under it first, for all time at once.
 */
public final class BackwardTimeSaturation {
    private final Forest forest;
    private final Saturation steps;

    private final TimeSaturation.Milestones milestones;

    /** From the top down, the nodes that are being closed, each with the value below which the next one lies. */
    private final List<Frame> frames = new ArrayList<>();

    private record Frame(NodeBuilder node, int value) {}

    /** Each vector of a milestone leads to the targets. */
    public BackwardTimeSaturation(Forest forest, Saturation steps, TimeSaturation.Milestones milestones) {
        this.milestones = milestones;
        this.forest = forest;
        this.steps = steps;
    }

    /**
     * Returns the vectors of {@code within} from which steps and ticks lead to the targets. It tidies the forest on the way.
     *
     * @param targets a subset of {@code within}
     * @param tick has at most one arc for each value, and reaches the identity only below the last level
     */
    public int close(int within, int targets, Relation tick) {
        return close(
                within,
                steps.closeBackwards(within, targets),
                tick,
                steps.scopes().top());
    }

    /** The targets are closed under steps already. */
    private int close(int within, int targets, Relation tick, SaturationScope scope) {
        if (targets == within || targets == Forest.EMPTY || tick == Relation.IDENTITY) {
            return targets;
        }
        ClosedSources ticking = steps.scopes().sources(tick, scope, scope);
        int operation = ticking.operation + 1;
        int known = forest.cache.get(operation, within, targets);
        if (known != ResultCache.MISSING) {
            return known;
        }
        NodeBuilder result = forest.open();
        Nodes nodes = forest.nodes;
        for (int edge = 0, width = nodes.width(targets); edge < width; edge++) {
            result.add(nodes.value(targets, edge), nodes.child(targets, edge));
        }
        try (Forest.Root bound = forest.hold(within);
                Forest.Root key = forest.hold(targets)) {
            boolean grew = true;
            while (grew) {
                grew = tickBack(bound, result, tick, ticking, scope);
                grew |= scope.stepBack(bound.get(), result);
                forest.tidy();
            }
            return forest.cache.put(operation, bound.get(), key.get(), forest.finish(result));
        }
    }

    private void showIfDue() {
        if (milestones.isDue()) {
            int known = frames.getLast().node.child(frames.getLast().value);
            for (Frame frame : frames.reversed()) {
                known = forest.copy(frame.node, frame.value, known);
            }
            milestones.add(known);
        }
    }

    /** Values are numbered as they are found, so going down through them follows most waits to their start in one pass. */
    private boolean tickBack(
            Forest.Root within, NodeBuilder result, Relation tick, ClosedSources ticking, SaturationScope scope) {
        boolean grew = false;
        forest.meter.spend(forest.nodes.width(within.get()));
        for (int index = forest.nodes.width(within.get()) - 1; index >= 0; index--) {
            int value = forest.nodes.value(within.get(), index);
            int below = forest.nodes.child(within.get(), index);
            Arc wait = tick.arcs(value);
            if (wait != Arc.END && result.child(value) != below && result.child(wait.target) != Forest.EMPTY) {
                frames.add(new Frame(result, value));
                int earlier = wait.target == value
                        ? close(below, result.child(value), wait.below, scope.below(value))
                        : ticking.follow(value, below, result.child(wait.target));
                if (result.add(value, earlier)) {
                    grew = true;
                    showIfDue();
                }
                frames.removeLast();
                forest.tidy();
            }
        }
        return grew;
    }
}
