package org.reachline.compose.diagram;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counterpart of a {@link ClosedImage} against the direction of the relations. It finds the vectors of a set that one relation leads from to
 * some targets, and closes every node of those backwards under its {@link SaturationScope} as soon as it is made. If steps can leave
 * that set, it may miss some.
 */
final class ClosedSources {
    private static final int BYTES_PER_BRANCH = 32;

    private final Forest forest;
    private final SaturationScopes scopes;
    private final Relation relation;
    private final SaturationScope from;
    /** The targets are closed under it. */
    private final SaturationScope to;
    /** Names it in the result cache. The next number is for {@link BackwardTimeSaturation}. */
    final int operation;

    private final boolean onlyIntersects;
    private Branch[] @Nullable [] known = {};

    /** An arc. What lies below it is worked out once its target is met, since asking a scope about a value can grow a level. */
    private static final class Branch {
        final Arc arc;

        @Nullable
        ClosedSources below;

        Branch(Arc arc) {
            this.arc = arc;
        }
    }

    ClosedSources(Forest forest, SaturationScopes scopes, Relation relation, SaturationScope from, SaturationScope to) {
        this.forest = forest;
        this.scopes = scopes;
        this.relation = relation;
        this.from = from;
        this.to = to;
        operation = forest.cache.newOperations(2);
        onlyIntersects =
                relation == Relation.IDENTITY && (from == to || (to != SaturationScope.NONE && to.covers(from)));
    }

    int of(int within, int targets) {
        if (onlyIntersects
                || within == Forest.EMPTY
                || targets == Forest.EMPTY
                || (within == targets && relation == Relation.IDENTITY)) {
            return forest.intersection(within, targets);
        }
        int sources = forest.cache.get(operation, within, targets);
        return sources != ResultCache.MISSING ? sources : compute(within, targets);
    }

    /** Returns the sources below a value that has only one arc. The targets lie below that arc's end, and are not empty. */
    int follow(int value, int within, int targets) {
        return below(value, branches(value)[0]).of(within, targets);
    }

    /** Follows the relation back once from a node that is being made, into that node. Returns whether it grew. */
    boolean addTo(NodeBuilder result, int within) {
        return addTo(result, within, Forest.EMPTY);
    }

    private int compute(int within, int targets) {
        NodeBuilder result = forest.open();
        boolean grew = addTo(result, within, targets);
        while (grew) {
            grew = from.stepBack(within, result);
        }
        return forest.cache.put(operation, within, targets, forest.finish(result, within));
    }

    /** Values are numbered as they are found, so going down through them follows most paths to their start in one pass. */
    private boolean addTo(NodeBuilder result, int within, int targets) {
        long[] page = forest.nodes.page(within);
        int first = Nodes.first(within);
        int end = Nodes.end(page, within);
        forest.meter.spend(end - first);
        boolean grew = false;
        for (int at = end - 1; at >= first; at--) {
            int value = Edges.value(page[at]);
            int child = Edges.child(page[at]);
            Branch[] branches = branches(value);
            for (int index = 0; index < branches.length && result.child(value) != child; index++) {
                int target = branches[index].arc.target;
                int ends = targets == Forest.EMPTY ? result.child(target) : forest.nodes.childAt(targets, target);
                grew |= ends != Forest.EMPTY
                        && result.add(value, below(value, branches[index]).of(child, ends));
            }
        }
        return grew;
    }

    private ClosedSources below(int value, Branch branch) {
        if (branch.below == null) {
            branch.below = scopes.sources(branch.arc.below, from.below(value), to.below(branch.arc.target));
        }
        return branch.below;
    }

    private Branch[] branches(int value) {
        Branch[] branches = value < known.length ? known[value] : null;
        return branches != null ? branches : learn(value);
    }

    private Branch[] learn(int value) {
        Branch[] branches = Stream.iterate(
                        relation == Relation.IDENTITY ? Arc.to(value, relation) : relation.arcs(value),
                        arc -> arc != Arc.END,
                        arc -> arc.next)
                .map(Branch::new)
                .toArray(Branch[]::new);
        known = scopes.withRoomFor(known, value);
        if (scopes.relations.keeps(branches.length + 1, BYTES_PER_BRANCH)) {
            known[value] = branches;
        }
        return branches;
    }
}
