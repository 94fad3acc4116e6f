package org.reachline.property;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;

/** Sets that can follow moves forwards, and so touch only the states that a question is about. */
public interface ForwardSets extends SampledSets {
    /**
     * Follows all waits that begin in some states. Returns nothing if they are better judged backwards, as they must be where
     * steps can go round in no time, or a line can do nothing but switch.
     *
     * @param beginning the steps from those states that begin a wait; null if the states themselves do
     * @param waiting for each configuration, the markings that lack the response
     * @param moves those that continue a wait
     */
    Optional<Waits> follow(int starts, @Nullable MoveFilter beginning, List<Formula> waiting, MoveFilter moves);

    /**
     * Tries to make a set with some of the starts that have no such path. It is empty only if all have one. Returns false, and makes no
     * set, if it cannot tell.
     */
    boolean tryStranded(int set, int starts, PathQuestion question);

    /** Tells whether any state satisfies a formula, if that is known without making its set. */
    Optional<Boolean> holdsSomewhere(StateFormula formula);

    /** Makes the largest part of a set in which each state has one of some switches, with no wait, to one of that part. */
    void computeEndlessSwitches(int set, int within, MoveFilter moves);

    /** What becomes of some waits. Fairness is left aside, unless it is given. */
    interface Waits extends AutoCloseable {
        /** Whether one of them can come to rest, or take time without end. */
        boolean mayLast();

        /** Returns the longest time of any, if none may last. */
        long longest();

        /** Makes a small set of waiting states, within which one wait lasts, or else takes the longest time, which is above 0. */
        void computeWorst(int set);

        /**
         * Makes a small set of waiting states, within which one wait gets to one of some ends, with the ends that switches lead to from there.
         * If none can, one wait goes round a cycle within it that takes time and is likely to be fair. It is empty only if there is no fair one.
         */
        void computeLasting(int set, int ends, ClaimScope scope);

        /** Returns the shortest time of any response, or {@link Stays#TOO_LONG}. */
        long shortest();

        /** Returns shortest stays that know only one wait with that time, and the states with the response. */
        Stays quickest();

        @Override
        void close();
    }
}
