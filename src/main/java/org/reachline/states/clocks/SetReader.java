package org.reachline.states.clocks;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.store.NumberReader;

/** Reads the sets that one {@link SetWriter} wrote, in their order. They are not interned. */
public abstract class SetReader implements ClockSets.Roots {
    private final ClockSets store;
    private final IntArrayList known = new IntArrayList();
    private int internedCount;

    protected SetReader(ClockSets store) {
        this.store = store;
    }

    /** Reads what {@link SetWriter#writeLabelled} wrote. */
    public abstract int readLabelled(NumberReader in, IntSupplier readLabel);

    /** Lets it go on after a {@link ClockSets#tidy}. That is quick once the sets that it has read are interned. */
    public final void internKnown() {
        for (; internedCount < known.size(); internedCount++) {
            known.set(internedCount, store.intern(known.getInt(internedCount)));
        }
    }

    /** Does the same if no later set will name one that it has read. */
    public final void forget() {
        known.clear();
        internedCount = 0;
    }

    /** After {@link #internKnown}, it goes on after a collection in which it was a root. */
    @Override
    public final void update(IntUnaryOperator keep) {
        known.replaceAll(keep);
    }

    /** Notes a set that was spelled out, and returns it. */
    protected final int remember(int set) {
        known.add(set);
        return set;
    }

    /** Returns the set that was remembered before so many others. */
    protected final int recall(int later) {
        return known.getInt(known.size() - 1 - later);
    }
}
