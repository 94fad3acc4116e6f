package org.reachline.compose.diagram;

import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Saturation against the direction of the relations, kept within a set that is closed under them. */
public final class BackwardSaturation {
    private final Forest forest;
    private final List<Optional<Relation>> byLevel;
    private final int closing;

    /** Takes for each level the relation that starts there, if there is one. */
    public BackwardSaturation(Forest forest, List<Optional<Relation>> byLevel) {
        this.forest = forest;
        this.byLevel = byLevel;
        closing = forest.cache.newOperations(1);
    }

    /** Returns the vectors of {@code within} from which a path leads to the targets, which lie within it too. */
    public int close(int within, int targets) {
        return close(within, targets, 0);
    }

    private int close(int within, int targets, int level) {
        if (targets == within || targets == Forest.EMPTY) {
            return targets;
        }
        int known = forest.cache.get(closing, within, targets);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes nodes = forest.nodes;
        NodeBuilder result = forest.open();
        for (int edge = 0, width = nodes.width(targets); edge < width; edge++) {
            int value = nodes.value(targets, edge);
            result.add(value, close(nodes.childAt(within, value), nodes.child(targets, edge), level + 1));
        }
        return forest.cache.put(closing, within, targets, fixpoint(within, result, level));
    }

    int closedSources(int within, Relation relation, int targets, int level) {
        if (within == Forest.EMPTY || targets == Forest.EMPTY) {
            return Forest.EMPTY;
        }
        if (relation == Relation.IDENTITY) {
            return forest.intersection(within, targets);
        }
        int operation = relation.operations + Relation.CLOSED_SOURCES;
        int known = forest.cache.get(operation, within, targets);
        if (known != ResultCache.MISSING) {
            return known;
        }
        NodeBuilder result = forest.open();
        addSources(within, relation, value -> forest.nodes.childAt(targets, value), result, level);
        return forest.cache.put(operation, within, targets, fixpoint(within, result, level));
    }

    private int fixpoint(int within, NodeBuilder result, int level) {
        boolean grew = result.width() > 0;
        while (grew) {
            grew = stepBack(within, result, level);
        }
        return forest.finish(result);
    }

    /** Follows the relation that starts at a node's level back once, and returns whether the node grew. */
    boolean stepBack(int within, NodeBuilder result, int level) {
        Optional<Relation> relation = byLevel.get(level);
        return relation.isPresent() && addSources(within, relation.orElseThrow(), result::child, result, level);
    }

    private boolean addSources(int within, Relation relation, IntUnaryOperator targets, NodeBuilder result, int level) {
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(within));
        boolean grew = false;
        for (int edge = nodes.width(within) - 1; edge >= 0; edge--) {
            int value = nodes.value(within, edge);
            for (Arc arc = relation.arcs(value);
                    arc != Arc.END && result.child(value) != nodes.child(within, edge);
                    arc = arc.next) {
                grew |= result.add(
                        value,
                        closedSources(nodes.child(within, edge), arc.below, targets.applyAsInt(arc.target), level + 1));
            }
        }
        return grew;
    }
}
