package org.reachline.property;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;

/** Sets that can follow moves forwards, and so touch only the states that a question is about. */
public interface ForwardSets extends ReachableSets {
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
     * Tries to make a set with some of the starts that have no path to a goal, whose states before the last all satisfy {@code
     * through}. It is empty only if all have one. Returns false, and makes no set, if it cannot tell.
     *
     * @param unmet for each configuration, a formula that fails only in the goal
     * @param goal the states with some markings, or with an edge that fires some transitions
     */
    boolean tryStranded(int set, int starts, List<Formula> through, List<Formula> unmet, int goal);

    /** What became of some waits. Fairness is left aside. */
    interface Waits extends AutoCloseable {
        /** Whether one of them can come to rest, or take time without end. */
        boolean mayLast();

        /** Returns the longest time of any, if none may last. */
        long longest();

        /** Makes a small set of waiting states, within which one wait lasts, or else takes the longest time, which is above 0. */
        void computeWorst(int set);

        /** Makes a set of waiting states that has all those of the waits, if none may last. */
        void computeAll(int set);

        @Override
        void close();
    }
}
