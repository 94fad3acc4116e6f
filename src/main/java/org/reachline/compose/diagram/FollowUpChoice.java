package org.reachline.compose.diagram;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Chooses what is followed up when a set on one level has grown: its new part, or all of it. Either is right, and the one
 * with the smaller diagram is up to ten times cheaper. Where stations are tightly coupled, little is added to large sets. Where
 * their phases mix freely, whole sets are simple and repeat, while their new parts are ragged.
 *
 * <p>Measuring costs about as much as following up, so it is done ever more rarely while the answer stays the same.
 */
final class FollowUpChoice {
    private static final int MOST_TURNS_UNMEASURED = 256;
    private static final int FIRST_LIMIT_EDGES = 1 << 14;

    /** The larger diagram is measured only up to this many times the smaller. */
    private static final int MOST_RATIO = 3;

    /** What is left of a measurement's weight after each later one. */
    private static final double FADING = 0.9;

    private final Forest forest;
    private double wholeEdges;
    private double addedEdges;
    private boolean takesWhole;
    private int interval = 1;
    private int turnsLeft;

    FollowUpChoice(Forest forest) {
        this.forest = forest;
    }

    /** Returns a part of a set that holds all that its subset {@code done} lacks, or nothing if that is nothing. */
    int of(int set, int done) {
        if (set == done) {
            return Forest.EMPTY;
        }
        return skipsNewPart() ? set : choose(set, forest.difference(set, done));
    }

    /** Works like {@link SetOperations#absorb}, but what it gives as added may be the whole union. */
    long absorb(int done, int more) {
        if (skipsNewPart()) {
            int whole = forest.union(done, more);
            return SetOperations.pair(whole, whole == done ? Forest.EMPTY : whole);
        }
        long grown = forest.sets.absorb(done, more);
        return SetOperations.pair(
                SetOperations.whole(grown), choose(SetOperations.whole(grown), SetOperations.added(grown)));
    }

    private boolean skipsNewPart() {
        return forest.followsWholeSets() || (--turnsLeft > 0 && takesWhole);
    }

    private int choose(int whole, int added) {
        if (turnsLeft > 0 || added == Forest.EMPTY || added == whole) {
            return added;
        }
        measure(whole, added);
        boolean wholeIsSmaller = wholeEdges < addedEdges;
        interval = wholeIsSmaller == takesWhole ? Math.min(2 * interval, MOST_TURNS_UNMEASURED) : 1;
        turnsLeft = interval;
        takesWhole = wholeIsSmaller;
        return takesWhole ? whole : added;
    }

    /** Sizes are summed, so that many small sets do not outvote the few large ones that take the time. */
    private void measure(int whole, int added) {
        long limit = FIRST_LIMIT_EDGES;
        long ofAdded = edges(added, limit);
        long ofWhole = edges(whole, MOST_RATIO * ofAdded);
        while (ofAdded == limit && ofAdded < MOST_RATIO * ofWhole) {
            limit *= MOST_RATIO;
            ofAdded = edges(added, limit);
            ofWhole = edges(whole, MOST_RATIO * ofAdded);
        }
        wholeEdges = FADING * wholeEdges + ofWhole;
        addedEdges = FADING * addedEdges + ofAdded;
    }

    /** Returns the number of a diagram's edges, or the limit if that is less. */
    private long edges(int set, long limit) {
        return Math.min(limit, unseenEdges(set, new IntOpenHashSet(), limit));
    }

    private long unseenEdges(int node, IntSet seen, long limit) {
        if (node == Forest.UNIT || !seen.add(node)) {
            return 0;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(node));
        long edges = nodes.width(node);
        for (int edge = 0, width = nodes.width(node); edge < width && edges < limit; edge++) {
            edges += unseenEdges(nodes.child(node, edge), seen, limit - edges);
        }
        return edges;
    }
}
