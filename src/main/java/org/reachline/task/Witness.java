package org.reachline.task;

import java.util.List;
import org.reachline.model.Move;

/** A path from the declared marking of the configuration {@code entry} to a state that meets the goal. */
public record Witness(Goal goal, int entry, List<Move> moves) {}
