package org.reachline.states.symbolic;

import java.math.BigInteger;
import java.util.function.IntPredicate;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.loop.ScanCycle;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * What depends on how {@link LabelledSets} are held: what time and moves do to one set. It remembers no answers, since the memos lie above it.
 * Sets that it is given are not empty. One thread uses it at a time.
 */
interface SetKind {
    /** What a kind needs of its thread's graph. */
    record Setting(MarkingCodec codec, Effects effects, ClockLayouts layouts, MemoryAccount memory) {}

    /** States from which nothing ever falls due, although time passes. */
    enum Rest {
        ANY,
        /** No wait leads to a step. */
        STUCK,
        /** Some wait leads to a step of {@code anytime} transitions. */
        WITH_STEP
    }

    ClockSets store();

    /** Returns the cycle in whose terms it holds its sets. */
    default ScanCycle scan() {
        return ScanCycle.NONE;
    }

    /** Returns the kind for one more thread, with the same interned sets. */
    SetKind newSibling(Setting setting);

    /** Returns the set in which all the clocks of a layout without levels are 0. */
    int zeros(ClockLayout layout);

    /** Returns the set of one state, given the stops and the values of its clocks. */
    int single(long[] stops, long[] clocks);

    /** Returns a set in the coarsest layout that can hold another set of its marking too. */
    int fit(int set, int other);

    /** Fetches what {@link #fit} will need for some sets and others, which may be empty. See {@link Prefetch}. */
    default void prefetchFits(int[] fitting, int[] others, int count) {}

    /** Returns an interned set that adds as much to a known one as an offer does, or the empty set if the two are best united at once. The known one may be empty. */
    int reduce(int offer, int known);

    ClockEffects<?, ?> effects();

    /** Returns the states that a move leads to from a source. For a test it is {@link Sets#UNIT} if some moment lies in the guard. */
    int image(StateSets from, int source, int effect);

    /** Returns how many edges with an effect leave a set, or {@link ClockSets#TOO_MANY}. */
    long edges(int set, TimingShape shape, int effect);

    BigInteger exactEdges(int set, TimingShape shape, int effect);

    /** Whether a set has such a state. The shape {@link TimingShape#mayRest}. */
    boolean any(Rest wanted, int set, TimingShape shape);

    /** Returns the clocks of a state that has some property, as large as may be. {@code anyHas} tells whether a subset has such a state. */
    long[] pick(int set, IntPredicate anyHas);

    boolean contains(int set, long[] clocks);

    /** Returns the states of a set whose levels lie in a box. */
    int restrict(int set, Box box);

    SourceFinder newSourceFinder();

    /** Is called after a collection. */
    default void forgetSets() {}

    /** Returns what {@link #forgetPlans} would free. */
    long planBytes();

    /** See {@link LabelledSets#forgetPlans}. */
    void forgetPlans();
}
