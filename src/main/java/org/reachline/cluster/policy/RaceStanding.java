package org.reachline.cluster.policy;

/**
 * How far the two methods have come on one task. Times are processor time on one core.
 *
 * @param searchedMillis all that the search has taken
 * @param countingMillis the part of that until it had all states
 */
record RaceStanding(CompositionStanding composed, long searchedMillis, long countingMillis, long searchedStates) {}
