package org.reachline.proof.cover;

/**
 * Watches the runs of a {@link CoverSearch}, and may remember a little of each: a small number, the <i>tag</i>, and one clock. That
 * clock is the last row of a zone. The zones that it is shown are reused.
 */
interface RunObserver {
    /** Is added to the result of {@link #tagAfter} if the observer's clock starts again. */
    int RESTART = 1 << 30;

    /** Stands for the tag of a run that is not to be followed. */
    int REJECTED = -1;

    default int tagAt(int entry) {
        return 0;
    }

    default int tagAfter(int tag, int source, CoverMove move, int target) {
        return 0;
    }

    default boolean hasClock(int tag) {
        return false;
    }

    /** Returns how many zones a marking with this tag may have, before they are replaced by their hull. */
    int mostZones(int tag);

    /** Whether any run can take a move at these moments, as far as a lemma on the observer's clock tells. */
    default boolean allows(int target, int after, int[] moments, int rows) {
        return true;
    }

    /** Runs can take a move at these moments, and then have the tag {@code after}, perhaps with {@link #RESTART}. */
    default void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {}

    /** Runs can be at these moments of a marking. It may add more to them. */
    default void reached(int tag, int marking, int[] moments, int rows) {}

    /** Runs can take an edge that breaks an assumption. */
    default void breached(int source, int edge) {}

    /** Whether a run that breaks the query has a high value on the observer's clock, and not a low one. */
    default boolean seeksLongTimes() {
        return false;
    }

    /** Whether the rest of the search could not change the answer, as when all that was to be proved is in doubt. */
    default boolean hasSeenEnough() {
        return false;
    }
}
