package org.reachline.states.numbered;

/** Some edges of one step or switch that leave a {@link NumberedStates}, by rising sources and then waits. One thread uses it. */
public final class NumberedEdges {
    static final int CAPACITY = 512;

    /** Each is an index among the block's states. */
    final int[] sources = new int[CAPACITY];

    final long[] waits = new long[CAPACITY];
    final long[] targets = new long[CAPACITY];
    final NumberedStates states;
    int size;

    NumberedEdges(NumberedStates states) {
        this.states = states;
    }

    public int size() {
        return size;
    }

    public long source(int edge) {
        return states.firstId + sources[edge];
    }

    public long waitBefore(int edge) {
        return waits[edge];
    }

    public long target(int edge) {
        return targets[edge];
    }
}
