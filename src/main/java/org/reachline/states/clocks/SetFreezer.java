package org.reachline.states.clocks;

/** Spells sets out as {@link FrozenSets}, each once. It is of no use after a collection. */
public interface SetFreezer {
    /** Lets it refer to the nodes that have been thawed from the earlier bytes. */
    void shareWith(FrozenSets earlier);

    /** Has it copy the frozen sets that it is given. Otherwise it takes them to lie in the earlier bytes. */
    void copyFrom(FrozenSets old);

    /** Takes an interned or frozen set, and returns its frozen form. */
    int freeze(int set);

    /** Returns what follows the earlier bytes. */
    byte[] toBytes();
}
