package org.reachline.check.plan;

/**
 * How far the two methods have come on one task.
 *
 * @param composedMillis the processor time that composition has taken
 * @param knownStates the states that composition knows to exist, counting those passed while waiting
 * @param searchedMillis the processor time that the search has taken, on all its cores
 * @param searchedStates the states that the search has found
 */
record Standing(long composedMillis, long knownStates, long searchedMillis, long searchedStates) {}
