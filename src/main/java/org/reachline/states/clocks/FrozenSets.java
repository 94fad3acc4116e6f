package org.reachline.states.clocks;

/**
 * Sets that a {@link SetFreezer} has spelled out. They take little room, need no collection, and can go to a file as they are. Each is
 * <i>thawed</i> by itself, when it is needed. A frozen set is named by a negative number. One thread uses it at a time.
 */
public interface FrozenSets extends AutoCloseable {
    /** Returns a set in its interned form. It makes no young nodes. */
    int thaw(int frozen);

    /** Is called for each collection. So the thawed sets that nothing else keeps are freed. */
    void forgetThawed();

    @Override
    void close();
}
