package org.reachline.graph;

import java.util.BitSet;

/**
 * What was counted of one configuration's expanded states.
 *
 * @param fired the transitions that were in a step, as {@link BitSet#toLongArray()} gives them
 * @param switchOnly whether a state had edges, and all of them were switches
 */
public record Tally(long states, long edges, long[] fired, boolean switchOnly) {
    public Tally plus(Tally other) {
        BitSet union = BitSet.valueOf(fired);
        union.or(BitSet.valueOf(other.fired));
        return new Tally(
                Math.addExact(states, other.states),
                Math.addExact(edges, other.edges),
                union.toLongArray(),
                switchOnly || other.switchOnly);
    }
}
