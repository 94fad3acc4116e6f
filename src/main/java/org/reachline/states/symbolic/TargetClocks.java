package org.reachline.states.symbolic;

/** The clocks of a move's target: the stop of each, and the place whose clock it goes on from, or -1 if it starts anew. */
public record TargetClocks(long[] stops, int[] places) {}
