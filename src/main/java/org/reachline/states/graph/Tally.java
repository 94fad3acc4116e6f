package org.reachline.states.graph;

import java.math.BigInteger;
import java.util.BitSet;
import org.reachline.model.task.Share;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * What was counted of one configuration's expanded states.
 *
 * @param weight what the search has counted of the same states as it found them: their number, or that of their zones
 * @param fired the transitions that were in a step, as {@link BitSet#toLongArray()} gives them
 * @param switchOnly whether a state had edges, and all of them were switches
 */
public record Tally(long weight, BigInteger states, BigInteger edges, long[] fired, boolean switchOnly) {
    /** Returns the tally of states that each weigh 1. */
    public static Tally of(long states, long edges, long[] fired, boolean switchOnly) {
        return new Tally(states, BigInteger.valueOf(states), BigInteger.valueOf(edges), fired, switchOnly);
    }

    public static Tally read(NumberReader in) {
        return new Tally(
                in.readLong(),
                new BigInteger(in.readBytes()),
                new BigInteger(in.readBytes()),
                BitSet.valueOf(in.readBytes()).toLongArray(),
                in.readFlag());
    }

    public void write(NumberWriter out) {
        out.write(weight)
                .writeBytes(states.toByteArray())
                .writeBytes(edges.toByteArray())
                .writeBytes(BitSet.valueOf(fired).toByteArray())
                .write(switchOnly);
    }

    public Tally plus(Tally other) {
        BitSet union = BitSet.valueOf(fired);
        union.or(BitSet.valueOf(other.fired));
        return new Tally(
                Math.addExact(weight, other.weight),
                states.add(other.states),
                edges.add(other.edges),
                union.toLongArray(),
                switchOnly || other.switchOnly);
    }

    /** Returns the share of a configuration with this many transitions, once all its states are counted. */
    public Share toShare(int transitions) {
        BitSet neverFired = BitSet.valueOf(fired);
        neverFired.flip(0, transitions);
        return new Share(states, edges, neverFired.stream().boxed().toList(), switchOnly);
    }
}
