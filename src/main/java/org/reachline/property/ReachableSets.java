package org.reachline.property;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Numbered sets of the reachable states of a task. A switch that leads outside is no edge here. This is all that
 * a method must offer for properties to be judged; the sets stay wherever it keeps them.
 *
 * <p>One thread makes all calls, and they take effect in order. A call that returns nothing may return before its work
 * is done, and the others may block. Any may throw {@link org.reachline.platform.failure.NoVerdictException}.
 */
public interface ReachableSets {
    /** The number of the set of all reachable states. It exists from the start and is never released. */
    int ALL = 0;

    /** A method need not tell longer stays apart. */
    long LONGEST_STAY = 0xFFFF_FFFEL;

    /** Makes a set under a number that was never used before. A set never changes. */
    void compute(int set, SetOperation operation);

    /** Says that a set will not be named again. */
    void release(int set);

    BigInteger count(int set);

    default boolean isEmpty(int set) {
        return count(set).signum() == 0;
    }

    /** Returns the indexes of those of some reachable states that are in a set. */
    BitSet members(int set, List<State> states);

    /**
     * Shows edges from a reachable state to a test, until it accepts one. They include a step that a filter takes into a set, if
     * there is one, and every switch. A method that can count more steps than can be listed must find that step itself.
     */
    default boolean anyCandidate(
            Interpreter interpreter, State source, int set, MoveFilter moves, Predicate<Edge> wanted) {
        return interpreter.anyEdgeBoundsFirst(source, wanted);
    }

    /**
     * Returns a short path of some moves from a reachable state into the goal, whose states before the last are all in {@code
     * through}. There is such a path, so nothing is returned only if it is too long or too hard to find.
     */
    Optional<List<Move>> path(State start, int through, int goal, MoveFilter moves);

    /**
     * Works out how long the line can stay in a set, for each of its states. No state of the set is at rest, its cycles take no
     * time, and from each of its states the stay can end.
     */
    LongestStays longestStays(int set, MoveFilter moves);

    /** Works out how soon a stay in any set can end. */
    Stays shortestStays(int set, MoveFilter moves);

    /**
     * The longest or the shortest stay from each state. A <i>stay</i> is the sum of the waits on a path of the moves that a
     * filter takes, up to the first state outside a set, or up to a step that the filter does not take. So it is 0 outside the
     * set. A switch may be taken at each moment of a wait. They are closed before the set is released.
     */
    interface Stays extends AutoCloseable {
        /** Stands for a stay that may be longer than {@link #LONGEST_STAY}, or cannot end. */
        long TOO_LONG = Long.MAX_VALUE;

        /**
         * Makes a new set of the states whose longest stay is at least a positive time, or whose shortest stay is at most a time
         * below {@link #LONGEST_STAY}. It may lack those that are not in {@code among}.
         */
        void computeMeeting(int set, long time, int among);

        /** Returns the stay from each of some reachable states. */
        long[] from(List<State> states);

        /** Like {@link ReachableSets#anyCandidate}, for a step that begins a stay from a state which meets a time. */
        default boolean anyCandidate(Interpreter interpreter, State source, long time, Predicate<Edge> wanted) {
            return interpreter.anyEdgeBoundsFirst(source, wanted);
        }

        @Override
        void close();
    }

    interface LongestStays extends Stays {
        /** Returns the longest stay from any state of a set, 0 if that is empty, or {@link #TOO_LONG}. */
        long longest(int subset);
    }
}
