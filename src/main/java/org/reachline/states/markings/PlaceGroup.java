package org.reachline.states.markings;

import java.util.function.IntFunction;

/**
 * Some places whose tokens one number stands for. A place may be in several groups, and then holds the sum of what they
 * give it, which is how a place that follows from others is written.
 *
 * @param tokens gives, for a number that occurs, what it gives to each place
 */
public record PlaceGroup(int[] places, IntFunction<long[]> tokens) {}
