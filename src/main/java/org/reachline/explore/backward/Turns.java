package org.reachline.explore.backward;

/** The own markings that wait for a turn in a pass. Their order matters for speed only. One thread uses it at a time. */
interface Turns {
    /** Does a small part of the work that comes before the first {@link #add}, and returns whether more is left. */
    default boolean prepare() {
        return false;
    }

    int size();

    /** The marking is not waiting yet. */
    void add(int marking);

    int remove();

    void free();
}
