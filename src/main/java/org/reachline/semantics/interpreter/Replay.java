package org.reachline.semantics.interpreter;

import org.reachline.model.State;

/**
 * How far a list of moves led.
 *
 * @param end the last state reached
 * @param movesTaken the number of moves that were edges; unless complete, the index of the move that is none
 */
public record Replay(State end, int movesTaken, boolean complete) {}
