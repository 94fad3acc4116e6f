package org.reachline.compose;

import java.util.List;
import java.util.function.Supplier;

/**
 * What one composition shares of its count with others: with those of earlier and later revisions, and with those of the same task on
 * other cores. Nothing here can change an answer. It is called on the composing thread.
 */
public interface CountSharing {
    CountSharing ALONE = new CountSharing() {};

    /** How the states are sought. No way is the best for all lines, so idle cores try those that the first composition does not. */
    enum Way {
        USUAL(false, false),
        LIFTED(true, false),
        WHOLE_SETS(false, true),
        LIFTED_WHOLE_SETS(true, true);

        /** The ways for idle cores, the most promising first. */
        public static final List<Way> OTHERS = List.of(LIFTED, WHOLE_SETS, LIFTED_WHOLE_SETS);

        /** Whether it takes the best order with one component lifted to the top and the clocks last, and has no later trials. */
        final boolean lifted;

        /** See {@link org.reachline.compose.diagram.Forest#followWholeSets}. */
        final boolean wholeSets;

        Way(boolean lifted, boolean wholeSets) {
            this.lifted = lifted;
            this.wholeSets = wholeSets;
        }
    }

    /** Returns the stored lemmas. */
    default List<CountedCluster.Known> known() {
        return List.of();
    }

    default Way way() {
        return Way.USUAL;
    }

    /** Returns the work of a count of the same line in which the usual order stood its trials, or 0. */
    default long usualOrderWork() {
        return 0;
    }

    /** Hears the {@link #usualOrderWork} that this count has shown, if it has tried other orders. */
    default void ordersTried(long usualOrderWork) {}

    /** Comes about every millisecond until the states and edges are counted. It may throw to end the composition. */
    default void pollWhileCounting() {}

    /** Hears, before any claim is judged, that a known cluster has the very states and moments that it had. */
    default void unchanged(CountedCluster.Known cluster) {}

    /** Takes the count as soon as the states and edges are known. If it wants a copy, it makes that during this call. */
    default void counted(Supplier<CountCopy> copy) {}
}
