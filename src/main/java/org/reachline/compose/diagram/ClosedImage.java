package org.reachline.compose.diagram;

import org.jspecify.annotations.Nullable;

/**
 * Applies one relation to sets that are closed under one {@link SaturationScope}, and closes every node of the image under
 * another as soon as it is made. What each arc needs of the scopes is worked out once, and kept in a {@link Branch}.
 *
 * <p>The image of a union is the union of the images. So a closed set may also be handed over in parts, which need not be
 * closed themselves: their images are closed once they are united.
 */
final class ClosedImage {
    private static final int BYTES_PER_BRANCH = 40;
    private static final Branch END = new Branch(Arc.END, null);

    private final Forest forest;
    private final SaturationScopes scopes;
    private final Relation relation;
    private final SaturationScope from;
    private final SaturationScope to;

    /** Names it in the result cache. The next number is for {@link TimeSaturation}. */
    final int operation;

    private @Nullable Branch[] known = {};

    /** An arc between two scopes, and the head of a list of the value's others. */
    private static final class Branch {
        final int target;
        final Branch next;

        /** The arc's relation, for as long as it is not known to reach the target. The other fields are then not set. */
        @Nullable
        Relation untried;

        /** Null if the child stays as it is. */
        @Nullable
        ClosedImage below;

        int operationBelow;
        boolean targetMoves;

        Branch(Arc arc, @Nullable Branch next) {
            target = arc.target;
            untried = arc.below;
            this.next = next == null ? this : next;
        }
    }

    ClosedImage(Forest forest, SaturationScopes scopes, Relation relation, SaturationScope from, SaturationScope to) {
        this.forest = forest;
        this.scopes = scopes;
        this.relation = relation;
        this.from = from;
        this.to = to;
        operation = forest.cache.newOperations(2);
    }

    /** The set must not be empty. */
    int of(int set) {
        int image = forest.cache.get(operation, set);
        return image != ResultCache.MISSING ? image : compute(set);
    }

    /** Returns what the only arc of a value makes of its child, closed for its place below the arc's target. */
    int follow(int value, int child) {
        return follow(branches(value), value, child);
    }

    /** Adds to a node all that the relation makes of one edge, and queues the values that grow: all, or those that can move. */
    void addTo(NodeBuilder result, int value, int child, boolean queuesAll) {
        for (Branch branch = branches(value); branch != END; branch = branch.next) {
            result.awaited = branch.target;
            if (result.add(branch.target, follow(branch, value, child)) && (branch.targetMoves || queuesAll)) {
                result.enqueue(branch.target);
            }
        }
    }

    private int compute(int set) {
        long[] page = forest.nodes.page(set);
        int end = Nodes.end(page, set);
        forest.meter.spend(end - Nodes.first(set));
        NodeBuilder result = forest.open();
        for (int at = Nodes.first(set); at < end; at++) {
            addTo(result, Edges.value(page[at]), Edges.child(page[at]), false);
        }
        for (int value = result.dequeue(); value != NodeBuilder.NO_VALUE; value = result.dequeue()) {
            forest.meter.spend(1);
            to.moves().addTo(result, value, result.child(value), false);
            if (scopes.watch != null) {
                scopes.watch.showIfDue(value);
            }
        }
        return forest.cache.put(operation, set, forest.finish(result, set));
    }

    private int follow(Branch branch, int value, int child) {
        if (branch.untried != null && !tryOut(branch, branch.untried, value, child)) {
            return Forest.EMPTY;
        }
        if (branch.below == null) {
            return child;
        }
        int image = forest.cache.get(branch.operationBelow, child);
        return image != ResultCache.MISSING ? image : branch.below.compute(child);
    }

    /** Relations are asked about a target only once it is known to be reached, since asking can grow a level or fail. */
    private boolean tryOut(Branch branch, Relation below, int value, int child) {
        if (!to.knows(branch.target) && scopes.images.image(child, below) == Forest.EMPTY) {
            return false;
        }
        branch.below = scopes.image(below, from.below(value), to.below(branch.target));
        branch.operationBelow = branch.below == null ? 0 : branch.below.operation;
        branch.targetMoves = to.canMove(branch.target);
        branch.untried = null;
        return true;
    }

    private Branch branches(int value) {
        Branch branches = value < known.length ? known[value] : null;
        return branches != null ? branches : learn(value);
    }

    private Branch learn(int value) {
        Arc arcs = relation == Relation.IDENTITY ? Arc.to(value, relation) : relation.arcs(value);
        Branch branches = END;
        int count = 0;
        for (Arc arc = arcs; arc != Arc.END; arc = arc.next) {
            branches = new Branch(arc, branches);
            count++;
        }
        known = scopes.withRoomFor(known, value);
        if (scopes.relations.keeps(count, BYTES_PER_BRANCH)) {
            known[value] = branches;
        }
        return branches;
    }
}
