package org.reachline.compose.diagram;

/**
 * Closes sets under steps and under a tick, which spans all levels and so defeats plain saturation.
 *
 * <p>Going tick by tick ties all levels together through the time that has passed, and the sets on the way grow far
 * larger than the final one. But wherever the tick leaves the upper levels as they are, it is a relation of the lower
 * ones alone, and those are closed under it first, for all time at once. So the lower levels soon hold every mix of
 * their phases, which is a small diagram that ticking no longer changes.
 */
public final class TimeSaturation {
    private final Forest forest;
    private final ClosedImages steps;
    private final Scope top;

    public TimeSaturation(Forest forest, Saturation steps) {
        this.forest = forest;
        this.steps = steps.closedImages();
        top = steps.scope();
    }

    /**
     * Returns all that steps and ticks lead to. It tidies the forest on the way.
     *
     * @param set closed under steps
     * @param closedPart a subset that is closed under ticks too, and need not be looked at again
     * @param tick has at most one arc for each value, and reaches the identity only below the last level
     */
    public int close(int set, int closedPart, Relation tick) {
        return close(set, closedPart, tick, top);
    }

    private int close(int set, int closedPart, Relation tick, Scope scope) {
        if (set == closedPart || tick == Relation.IDENTITY) {
            return set;
        }
        int operation = tick.operations + Relation.CLOSURE;
        int known = forest.cache.get(operation, set, scope.number);
        if (known != ResultCache.MISSING) {
            return known;
        }
        NodeBuilder result = forest.open();
        NodeBuilder done = forest.open();
        Nodes nodes = forest.nodes;
        for (int edge = Nodes.first(set), end = nodes.end(set); edge < end; edge += 2) {
            int value = nodes.value(edge);
            result.add(value, nodes.child(edge));
            done.add(value, nodes.childAt(closedPart, value));
            if (done.child(value) != result.child(value)) {
                result.enqueue(value);
            }
        }
        try (Forest.Root key = forest.hold(set)) {
            for (int value = result.dequeue(); value != NodeBuilder.NO_VALUE; value = result.dequeue()) {
                propagate(value, result, done, tick.arcs(value), scope);
                forest.tidy();
            }
            forest.finish(done);
            return forest.cache.put(operation, key.get(), scope.number, forest.finish(result));
        }
    }

    private void propagate(int value, NodeBuilder result, NodeBuilder done, Arc tick, Scope scope) {
        forest.meter.spend(1);
        if (tick != Arc.END && tick.target == value) {
            result.replace(value, close(result.child(value), done.child(value), tick.below, scope.below(value)));
        } else if (tick != Arc.END
                && result.add(tick.target, steps.follow(tick, result.child(value), scope.below(value), scope))) {
            result.enqueue(tick.target);
        }
        done.replace(value, result.child(value));
        steps.fire(result, value, scope);
    }
}
