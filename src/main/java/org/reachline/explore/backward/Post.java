package org.reachline.explore.backward;

import org.reachline.states.clocks.ClockSets;

/** Carries one {@link SetOwner}'s letters to the others, in order. A letter is a record of some ints, and two interned sets. */
interface Post extends ClockSets.Roots {
    /** Takes the letters for one owner. */
    @FunctionalInterface
    interface Receiver {
        /** The record begins at {@code at}. */
        void receive(int[] record, int at, int summary, int news);
    }

    /** Turns to records of some length, while no letter is under way. */
    void open(int recordInts);

    void send(int owner, int[] record, int summary, int news);
}
