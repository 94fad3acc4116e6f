package org.reachline.proof.cover;

/**
 * What a search of a cover is to find out. It names facts, signals and marks by their indexes in the net, and {@link #NONE} stands for
 * none. Its answer depends on it and the net alone.
 */
public sealed interface CoverQuery<A> permits SafetyQuery, WaitQuery, InterfaceQuery, PathQuery, RegionQuery {
    int NONE = -1;

    /** The most zones of a marking in a search that is to be exact as far as that is cheap. */
    int MANY_ZONES = 48;

    /** Runs the search, which must be new. */
    A answer(CoverSearch search);

    Class<A> answerType();

    /** Returns a measure of how many zones a marking may have before they become a hull. */
    default int mostZones() {
        return 1;
    }
}
