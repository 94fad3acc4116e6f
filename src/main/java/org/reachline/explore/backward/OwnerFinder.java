package org.reachline.explore.backward;

/** Tells with which owner the forward search has left a marking. */
@FunctionalInterface
public interface OwnerFinder {
    /** The array begins with the marking's words. The shard is that of a search of sets. */
    int ownerOf(int[] marking, int shard);
}
