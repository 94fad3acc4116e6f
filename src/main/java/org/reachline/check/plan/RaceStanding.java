package org.reachline.check.plan;

/**
 * How far the two methods have come on one task.
 *
 * @param composedMillis the processor time that the present composition has taken, apart from a usual preparation
 * @param knownStates the states that composition knows to exist, counting those passed while waiting
 * @param allKnown whether composition has found them all, and has only edges and paths left to do
 * @param searchedMillis the processor time that the search would have taken so far on one core
 * @param searchedStates the states that the search has found
 */
record RaceStanding(
        long composedMillis, long knownStates, boolean allKnown, long searchedMillis, long searchedStates) {}
