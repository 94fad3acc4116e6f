package org.reachline.compose.diagram;

/**
 * Takes images whose every node is closed under its {@link SaturationScope} as soon as it is made. Under {@link SaturationScope#NONE} they are
 * plain images.
 *
 * <p>The image of a union is the union of the images. So a closed set may also be handed over in parts, which need not be
 * closed themselves: their images are closed once they are united.
 */
final class ClosedImages {
    private final Forest forest;
    private final int closing;

    ClosedImages(Forest forest) {
        this.forest = forest;
        closing = forest.cache.newOperations(1);
    }

    /** Takes a set that is closed under one scope, and closes its image under another without building the image alone. */
    int image(int set, Relation relation, SaturationScope from, SaturationScope to) {
        boolean identity = relation == Relation.IDENTITY;
        if (set <= Forest.UNIT || (identity && from == to)) {
            return set;
        }
        int operation = identity ? closing : relation.operations + Relation.IMAGE;
        int scopes = to.numberAfter(from, forest.cache);
        int known = forest.cache.get(operation, set, scopes);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        NodeBuilder result = forest.open();
        for (int edge = Nodes.first(set), end = nodes.end(set); edge < end; edge += 2) {
            int value = nodes.value(edge);
            if (identity) {
                add(result, value, image(nodes.child(edge), relation, from.below(value), to.below(value)), to);
                continue;
            }
            for (Arc arc = relation.arcs(value); arc != Arc.END; arc = arc.next) {
                add(result, arc.target, follow(arc, nodes.child(edge), from.below(value), to), to);
            }
        }
        return forest.cache.put(operation, set, scopes, finish(result, to));
    }

    /**
     * Returns what an arc makes of a child, closed for its place below the arc's target in a node of the given scope.
     * Relations are asked about the target only once it is known to be reached, since asking can grow a level or fail.
     */
    int follow(Arc arc, int child, SaturationScope childScope, SaturationScope nodeScope) {
        if (!nodeScope.knows(arc.target)
                && image(child, arc.below, SaturationScope.NONE, SaturationScope.NONE) == Forest.EMPTY) {
            return Forest.EMPTY;
        }
        return image(child, arc.below, childScope, nodeScope.below(arc.target));
    }

    /** Applies a scope's moves to a set below one value of a node under construction, and queues the values that grow. */
    void fire(NodeBuilder result, int value, int set, SaturationScope scope) {
        if (scope.moves != null) {
            forest.meter.spend(1);
            for (Arc arc = scope.moves.arcs(value); arc != Arc.END; arc = arc.next) {
                add(result, arc.target, follow(arc, set, scope.below(value), scope), scope);
            }
        }
    }

    /** Adds a closed set below a value, and queues the value if it must be fired again. */
    private static void add(NodeBuilder result, int value, int set, SaturationScope scope) {
        if (result.add(value, set) && scope.moves != null) {
            result.enqueue(value);
        }
    }

    /** Fires the queued values until none grows, and returns the node. */
    private int finish(NodeBuilder result, SaturationScope scope) {
        for (int value = result.dequeue(); value != NodeBuilder.NO_VALUE; value = result.dequeue()) {
            fire(result, value, result.child(value), scope);
        }
        return forest.finish(result);
    }
}
