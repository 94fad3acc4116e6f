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

    public RelationImages(Forest forest) {
        this.forest = forest;
    }

    /** Returns all that the relation pairs the set's vectors with. */
    public int image(int set, Relation relation) {
        if (relation == Relation.IDENTITY || set <= Forest.UNIT) {
            return set;
        }
        int known = forest.cache.get(relation.operations + Relation.IMAGE, set);
        return known != ResultCache.MISSING ? known : computeImage(set, relation);
    }

    private int computeImage(int set, Relation relation) {
        long[] page = forest.nodes.page(set);
        int end = Nodes.end(page, set);
        forest.meter.spend(end - Nodes.first(set));
        NodeBuilder result = forest.open();
        for (int at = Nodes.first(set); at < end; at++) {
            for (Arc arc = relation.arcs(Edges.value(page[at])); arc != Arc.END; arc = arc.next) {
                result.add(arc.target, image(Edges.child(page[at]), arc.below));
            }
        }
        return forest.cache.put(relation.operations + Relation.IMAGE, set, forest.finish(result, set));
    }

    /** Whether the {@link #image} has a vector. It ends at the first that it finds, and makes no nodes. */
    public boolean pairsAny(int set, Relation relation) {
        if (relation == Relation.IDENTITY || set <= Forest.UNIT) {
            return set != Forest.EMPTY;
        }
        int operation = relation.operations + Relation.PAIRS_NONE;
        if (forest.cache.get(operation, set) != ResultCache.MISSING) {
            return false;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
            for (Arc arc = relation.arcs(nodes.value(set, edge)); arc != Arc.END; arc = arc.next) {
                if (pairsAny(nodes.child(set, edge), arc.below)) {
                    return true;
                }
            }
        }
        forest.cache.put(operation, set, Forest.EMPTY);
        return false;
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
        for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
            int value = nodes.value(set, edge);
            for (Arc arc = relation.arcs(value); arc != Arc.END; arc = arc.next) {
                result.add(value, sources(nodes.child(set, edge), arc.below, nodes.childAt(targets, arc.target)));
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
