package org.reachline.property;

/** Sets that can tell in one search which states can go on for ever by more than switching in no time. */
public interface ProgressSets extends ReachableSets {
    /**
     * Makes the largest part of a set in which each state leads, by at most {@code row} switches within it, to one of the
     * ends, or to a state with a step or a switch after a wait into the part. Only the moves of a filter count.
     */
    void computeProgressing(int set, int within, int ends, MoveFilter moves, int row);
}
