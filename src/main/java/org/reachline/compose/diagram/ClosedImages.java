package org.reachline.compose.diagram;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes images whose every node is closed, as soon as it is made, under the relation that starts at its level. Where
 * no level has one, they are plain images.
 */
final class ClosedImages {
    private final Forest forest;
    private final @Nullable Relation[] byLevel;
    /** Which of a relation's operations names these images in the cache. */
    private final int operationOffset;

    private ClosedImages(Forest forest, List<Optional<Relation>> byLevel, int operationOffset) {
        this.forest = forest;
        this.operationOffset = operationOffset;
        this.byLevel = new Relation[byLevel.size()];
        Arrays.setAll(this.byLevel, level -> byLevel.get(level).orElse(null));
    }

    /** Takes for each level the relation that starts there, if there is one. */
    static ClosedImages under(Forest forest, List<Optional<Relation>> byLevel) {
        return new ClosedImages(forest, byLevel, Relation.CLOSED_IMAGE);
    }

    static ClosedImages plain(Forest forest) {
        return new ClosedImages(forest, List.of(), Relation.IMAGE);
    }

    @Nullable
    Relation startingAt(int level) {
        return level < byLevel.length ? byLevel[level] : null;
    }

    /** Closes the image of a set that is closed itself, without ever building the image alone. */
    int image(int set, Relation relation, int level) {
        if (relation == Relation.IDENTITY || set == Forest.EMPTY) {
            return set;
        }
        int operation = relation.operations + operationOffset;
        int known = forest.cache.get(operation, set, 0);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        NodeBuilder result = forest.open();
        for (int edge = Nodes.first(set), end = nodes.end(set); edge < end; edge += 2) {
            for (Arc arc = relation.arcs(nodes.value(edge)); arc != Arc.END; arc = arc.next) {
                add(result, arc.target, image(nodes.child(edge), arc.below, level + 1), level);
            }
        }
        return forest.cache.put(operation, set, 0, finish(result, level));
    }

    /** Applies a level's relation to one value of a node under construction, and queues the values that grow. */
    void fire(NodeBuilder result, int value, int level) {
        Relation relation = startingAt(level);
        if (relation != null) {
            forest.meter.spend(1);
            for (Arc arc = relation.arcs(value); arc != Arc.END; arc = arc.next) {
                add(result, arc.target, image(result.child(value), arc.below, level + 1), level);
            }
        }
    }

    /** Adds a closed set below a value, and queues the value if it must be fired again. */
    void add(NodeBuilder result, int value, int set, int level) {
        if (result.add(value, set) && startingAt(level) != null) {
            result.enqueue(value);
        }
    }

    /** Fires the queued values until none grows, and returns the node. */
    int finish(NodeBuilder result, int level) {
        for (int value = result.dequeue(); value != NodeBuilder.NO_VALUE; value = result.dequeue()) {
            fire(result, value, level);
        }
        return forest.finish(result);
    }
}
