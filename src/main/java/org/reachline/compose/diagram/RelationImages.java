package org.reachline.compose.diagram;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies relations to sets, forward and backward. */
public final class RelationImages {
    private final Forest forest;
    private final ClosedImages forward;

    public RelationImages(Forest forest) {
        this.forest = forest;
        forward = new ClosedImages(forest);
    }

    /** Returns all that the relation pairs the set's vectors with. */
    public int image(int set, Relation relation) {
        return forward.image(set, relation, SaturationScope.NONE, SaturationScope.NONE);
    }

    /** Returns the vectors of a set that the relation pairs with any of the targets. */
    public int sources(int set, Relation relation, int targets) {
        if (relation == Relation.IDENTITY || set == Forest.EMPTY || targets == Forest.EMPTY) {
            return forest.intersection(set, targets);
        }
        int operation = relation.operations + Relation.SOURCES;
        int known = forest.cache.get(operation, set, targets);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        NodeBuilder result = forest.open();
        for (int edge = Nodes.first(set), end = nodes.end(set); edge < end; edge += 2) {
            int value = nodes.value(edge);
            for (Arc arc = relation.arcs(value); arc != Arc.END; arc = arc.next) {
                result.add(value, sources(nodes.child(edge), arc.below, nodes.childAt(targets, arc.target)));
            }
        }
        return forest.cache.put(operation, set, targets, forest.finish(result));
    }

    /** Returns, ascending, the labels along one path of the relation between two vectors that it pairs. */
    public static List<Integer> labels(Relation relation, int[] source, int[] target) {
        List<Integer> labels = new ArrayList<>();
        checkArgument(follow(relation, 0, source, target, labels, new HashSet<>()), "the vectors are no pair");
        return labels.stream().sorted().toList();
    }

    private static boolean follow(
            Relation relation, int level, int[] source, int[] target, List<Integer> labels, Set<Relation> tried) {
        if (relation == Relation.IDENTITY) {
            return Arrays.equals(source, level, source.length, target, level, target.length);
        }
        if (tried.add(relation)) {
            for (Arc arc = relation.arcs(source[level]); arc != Arc.END; arc = arc.next) {
                if (arc.target == target[level] && follow(arc.below, level + 1, source, target, labels, tried)) {
                    labels.addAll(arc.labels);
                    return true;
                }
            }
        }
        return false;
    }
}
