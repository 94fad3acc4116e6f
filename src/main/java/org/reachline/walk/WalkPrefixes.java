package org.reachline.walk;

import java.util.HashMap;
import java.util.Map;

/**
 * Hands out the first moves of one walk. A long line has thousands of records that each keep some, so those of about the same length share one
 * copy. All copies together are thus a few times as long as the walk, and none is twice as long as its user needs. One thread uses it at a time.
 */
final class WalkPrefixes {
    private final WalkPath walk;

    /** By the highest bit of their lengths. */
    private final Map<Integer, WalkPath> copies = new HashMap<>();

    WalkPrefixes(WalkPath walk) {
        this.walk = walk;
    }

    WalkPath first(int count) {
        WalkPath copy = copies.computeIfAbsent(Integer.highestOneBit(count), _ -> new WalkPath());
        copy.catchUpWith(walk, count);
        return copy.viewOfFirst(count);
    }

    /** Is called when the walk begins anew. */
    void forget() {
        copies.clear();
    }
}
