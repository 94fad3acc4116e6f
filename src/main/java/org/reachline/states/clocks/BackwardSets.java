package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;

import org.reachline.platform.memory.MemoryAccount;

/**
 * The operations of a {@link DiagramSets} that only a backward search needs. Its thread uses it.
 *
 * <p>A set may be <i>timed</i>: it then has one more level at the bottom, with every number from 0 up to some time, such as
 * the longest that a path from that member takes. Unions keep the longer time, and a wait has a {@link WaitEffect} on it.
 */
public final class BackwardSets {
    private final NodeStore store;
    private final EntryStack stack;
    private final Intersections intersections;
    private final InverseProjector projector;
    private final BackwardElapse elapse;

    BackwardSets(NodeStore store, EntryStack stack, Unions unions, MemoryAccount memory) {
        this.store = store;
        this.stack = stack;
        intersections = new Intersections(store, stack, memory);
        projector = new InverseProjector(store, stack, memory);
        elapse = new BackwardElapse(store, stack, unions, intersections, memory);
    }

    void forget(int cacheBits) {
        intersections.forget(cacheBits);
        projector.forget(cacheBits);
        elapse.forget(cacheBits);
    }

    /** Whether it has met a time that was too long to hold, so that the longest time may stand for a longer one. */
    public boolean hasCutTimes() {
        return store.hasCutTimes;
    }

    /** Only the first set may be timed, and its members keep their times. */
    public int intersection(int set, int other) {
        return intersections.select(set, other, true);
    }

    /** Only the other set may be timed. */
    public int difference(int set, int other) {
        return intersections.select(set, other, false);
    }

    /** Returns all the values in a box. They may be too many to count or intern. */
    public int setOf(Box box) {
        return above(box, UNIT);
    }

    /** Does the same, and gives each a time. */
    public int setOf(Box box, long time) {
        return above(box, store.upTo(stack, time));
    }

    private int above(Box box, int bottom) {
        int set = bottom;
        for (Interval side : box.sides().reversed()) {
            set = store.above(stack, side.low(), side.high(), set);
        }
        return set;
    }

    /** Returns all the values that a projection takes into a set. They may be too many to count or intern. */
    public int preimage(int set, Projection projection) {
        return projector.preimage(set, projection, 0);
    }

    /** Returns the values at which time may pass, and which one unit of it takes into a set. */
    public int earlier(int set, WaitRule rule) {
        return elapse.earlier(set, rule);
    }

    /**
     * Returns the members of a set that pass a moment in a goal. If the goal is timed, so is the result.
     *
     * @param stops those of the rule
     * @param mustWait whether only the moments after the first count
     */
    public int reaching(int set, int goal, WaitRule rule, long[] stops, boolean mustWait, WaitEffect waits) {
        return set == EMPTY || goal == EMPTY ? EMPTY : elapse.reaching(set, goal, rule, stops, mustWait, waits);
    }
}
