package org.reachline.states.clocks;

import java.util.function.IntSupplier;
import org.reachline.platform.store.NumberReader;

/** Reads the sets that one {@link SetWriter} wrote, in their order. They are not interned. After {@link #internKnown}, it goes on after a collection in which it was a root. */
public interface SetReader extends ClockSets.Roots {
    /** Reads what {@link SetWriter#writeLabelled} wrote. */
    int readLabelled(NumberReader in, IntSupplier readLabel);

    /** Lets it go on after a {@link ClockSets#tidy}. That is quick once the sets that it has read are interned. */
    void internKnown();

    /** Does the same if no later set will name a node that it has read. */
    void forget();
}
