package org.reachline.model.ordering;

import java.util.stream.IntStream;

/** Joins the numbers below a size into sets, each named by its least member. Not thread-safe. */
public final class DisjointSets {
    private final int[] parents;

    public DisjointSets(int size) {
        parents = IntStream.range(0, size).toArray();
    }

    public void join(int one, int other) {
        int oneLeast = leastWith(one);
        int otherLeast = leastWith(other);
        parents[Math.max(oneLeast, otherLeast)] = Math.min(oneLeast, otherLeast);
    }

    /** Returns the least number in a member's set. */
    public int leastWith(int member) {
        int least = member;
        while (parents[least] != least) {
            parents[least] = parents[parents[least]];
            least = parents[least];
        }
        return least;
    }
}
