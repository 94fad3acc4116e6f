package org.reachline.states.clocks;

import java.math.BigInteger;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.concurrent.Crew;

/**
 * A store of sets of clock values, of one kind: decision diagrams or unions of zones. A set is an {@code int}, and has a <i>label</i>, which
 * tells its user what its coordinates mean. The operands of an operation have the same label. One thread uses a store at a time.
 * Its <i>siblings</i> have the same interned sets, and other threads may use those meanwhile.
 *
 * <p>Equal numbers mean equal sets, but equal sets may have different numbers. Only the empty set is always {@link Sets#EMPTY}.
 *
 * <p>A set may be <i>timed</i>: each member then has every time from 0 up to some bound, such as the longest that a path from it takes.
 * Unions keep the longer time, and a wait has a {@link WaitEffect} on it.
 *
 * <p>A set stays valid until the next {@link #tidy}, or if it is {@link #intern interned} until the next {@link #collect}. Any operation may throw {@link
 * org.reachline.platform.failure.NoVerdictException} for lack of memory, after which the store is of no further use.
 */
public interface ClockSets {
    /** Stands for a count that a long cannot hold. */
    long TOO_MANY = Long.MAX_VALUE;

    /** Counts a set's members, which may be dear, or returns {@link #TOO_MANY}. Diagrams throw {@link ArithmeticException} instead. */
    long size(int set);

    BigInteger exactSize(int set);

    /** Returns a cheap measure of a set, which is positive unless it is empty. A set that is written and read again keeps it. */
    long weight(int set);

    /** Returns the weight of the union that {@link #addNew} made, less that of the known set. */
    long gain(int known, int union, int fresh);

    int union(int one, int other);

    /** Only the first set may be timed, and its members keep their times. */
    int intersection(int set, int other);

    /** Only the other set may be timed. */
    int difference(int set, int other);

    /** Whether an interned part of an interned set is all of it. A timed part never is. */
    boolean isAll(int part, int whole);

    /**
     * Adds a set to another, and interns the union. {@link #unionOf} and {@link #newOf} take the result apart. The <i>fresh</i> set has
     * every offered member that was not known, and may have other members of the union. Endless additions of members
     * from a finite range leave it empty in the end.
     */
    long addNew(int known, int offered);

    /** Replaces each {@link #pair} of sets by what {@link #addNew} returns for them. If the fresh sets are not wanted, they are only empty or not. */
    void addAll(long[] pairs, int count, boolean freshWanted);

    /** Whether it has met a time that was too long to hold, so that the longest time may stand for a longer one. */
    boolean hasCutTimes();

    /** The set is not empty. */
    int labelOf(int set);

    /** Returns the lasting form of a set. */
    int intern(int set);

    /** Replaces at most {@link Prefetch#AT_ONCE} sets by their lasting forms. */
    void internAll(int[] sets, int count);

    /** Reads the beginnings of some sets. See {@link Prefetch}. */
    void prefetch(int[] sets, int count);

    SetWriter newWriter();

    SetReader newReader();

    /** Returns a freezer whose bytes will follow so many earlier ones. */
    SetFreezer newFreezer(int earlierBytes);

    /** Returns the sets that {@link SetFreezer}s of this store have written. */
    FrozenSets frozenIn(byte[] bytes);

    /** Returns a measure of all the work so far. A unit is about what it takes to make one word of a diagram's node. */
    long work();

    /** Lets go of the sets that are not interned, if they are worth it. */
    void tidy();

    /**
     * Returns how much garbage there may be, where 1 is enough for a collection. That visits every root, so it waits for more
     * garbage than that. More than half of the free memory counts as infinite.
     */
    double garbage(long roots);

    /** Whether the interned sets take so many of a store's numbers that they had better be divided between stores. */
    boolean isCrowded();

    /** Frees all sets of this store and its siblings but the roots, which may be updated several times. The crew has a thread for each sibling. */
    void collect(List<ClockSets> siblings, Roots roots, Crew crew);

    /** This sibling is of no further use. The sets that it has interned stay. No other is in use. */
    void leave();

    /** Returns what {@link #addNew} does for this union and these new members. */
    static long pair(int union, int fresh) {
        return (long) union << Integer.SIZE | Integer.toUnsignedLong(fresh);
    }

    static int unionOf(long added) {
        return (int) (added >>> Integer.SIZE);
    }

    /** Returns the fresh set. */
    static int newOf(long added) {
        return (int) added;
    }

    static boolean isInterned(int set) {
        return !NodeStore.isYoung(set);
    }

    /** Passes the interned sets that are to stay through a function, and uses the results in their place. */
    @FunctionalInterface
    interface Roots {
        void update(IntUnaryOperator keep);

        /** Does one of some parts of that, while other threads do the others. */
        default void updatePart(IntUnaryOperator keep, int part, int parts) {
            if (part == 0) {
                update(keep);
            }
        }
    }

    /** Roots that are many enough to be divided between threads. */
    @FunctionalInterface
    interface DividedRoots extends Roots {
        @Override
        void updatePart(IntUnaryOperator keep, int part, int parts);

        @Override
        default void update(IntUnaryOperator keep) {
            updatePart(keep, 0, 1);
        }
    }
}
