package org.reachline.explore.backward;

/** The own markings that wait for a turn in a pass. Their order matters for speed only. One thread uses it at a time. */
interface Turns {
    int NONE = -1;

    /** Does a small part of the work that comes before the first {@link #add}, and returns whether more is left. */
    default boolean prepare() {
        return false;
    }

    int size();

    /** The marking is not waiting yet. */
    void add(int marking);

    /** Returns {@link #NONE} if the next marking passes up its turn, and goes on waiting. */
    int remove();

    /** Hears of each turn, also of a copy. */
    default void hadTurn(int marking) {}

    void free();
}
