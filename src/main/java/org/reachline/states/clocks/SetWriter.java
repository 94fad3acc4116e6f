package org.reachline.states.clocks;

import java.util.function.IntConsumer;
import org.reachline.platform.store.NumberWriter;

/**
 * Writes {@link ClockSets} as numbers, for one {@link SetReader} that reads all of them in order. What was written before is named by a number.
 * It must {@link #forget} after a collection, and after a {@link ClockSets#tidy} if any set was not interned.
 */
public interface SetWriter {
    /** Returns how many nodes it and its reader remember. */
    int size();

    /** Begins anew, for another reader. It keeps room for about as many nodes. */
    void forget();

    /** Fetches what tells whether a labelled set was written before. See {@link Prefetch}. */
    void prefetch(int labelled);

    /** Writes the empty set or a labelled one. Labels differ between stores, so the caller writes them. */
    void writeLabelled(int set, NumberWriter out, IntConsumer writeLabel);
}
